// The account and item views.
import { callLedger } from "./api.js";
import { createElement, createFigure, createLink, createRow, createTable, formatEnum, formatInteger, formatTime } from "./elements.js";

/** @typedef {import("./api.js").Message} Message */

const pageSize = 50;
const maxEffectCount = 12;

/** @param {Message} effect */
function describeEffect(effect) {
  /** @type {(Node | string)[]} */
  const parts = [formatEnum(effect.type, "EFFECT_TYPE_")];
  for (const field of ["quantity", "amount", "price", "currency", "epoch"].filter((name) => effect[name])) {
    parts.push(`, ${field} ${formatInteger(effect[field])}`);
  }
  for (const [field, view] of [["item_id", "item"], ["related_item_id", "item"], ["account", "account"], ["counterparty", "account"], ["commodity", "book"]]) {
    if (effect[field]) {
      parts.push(`, ${formatEnum(field, "_id")} `, createLink(view, effect[field]));
    }
  }
  return createElement("div", {}, ...parts);
}

/** @param {string} title @param {Message[]} records */
function createTimeline(title, records = []) {
  return createTable(title, ["Time", "Kind", "Actor", "Effects"], records.map((record) => {
    const /** @type {Message[]} */ effects = record.effects ?? [];
    const omitted = effects.length > maxEffectCount ? `and ${effects.length - maxEffectCount} more` : "";
    return [
      formatTime(record.timestamp), record.operator ? `${record.kind} by ${record.operator}` : record.kind, createLink("account", record.actor),
      createElement("div", {}, ...effects.slice(0, maxEffectCount).map(describeEffect), omitted),
    ];
  }));
}

/** @param {Message | undefined} session @param {string | undefined} epoch */
function describeLease(session, epoch) {
  return session ? `Epoch ${epoch} at location ${session.location}` : "None";
}

/** @param {string} account @param {string} afterItemID */
export async function renderAccount(account, afterItemID = "0") {
  const query = { account, wallets: true, status: true, orders: true, item_limit: pageSize, after_item_id: afterItemID };
  const [{ read }, { history }] = await Promise.all([
    callLedger({ read: { accounts: [query] } }), callLedger({ list_history: { account, limit: pageSize } }),
  ]);
  const view = read.accounts[0], /** @type {Message[]} */ items = view.items ?? [];
  const itemTable = createTable("Items", ["ID", "Type", "Quantity", "Container", "Version", "Escrow"], items.map((item) => [
    createLink("item", item.id), String(item.type), formatInteger(item.quantity), createLink("item", item.container_id), item.version,
    item.checked_out ? "checked out" : "",
  ]));
  if (view.has_more_items) {
    itemTable.append(createElement("a", { href: `#account/${account}/${items[items.length - 1].id}` }, "Next page"));
  }
  return [
    createRow(
      createFigure("State", view.status?.frozen ? "Frozen" : "Active", view.status?.frozen ? "bad" : "good"),
      createFigure("Lease", describeLease(view.status?.session, view.status?.epoch)), createFigure("Items", formatInteger(view.item_count)),
    ),
    createRow(
      createTable("Wallets", ["Currency", "Balance"], (view.wallets ?? []).map((/** @type {Message} */ wallet) => [String(wallet.currency), formatInteger(wallet.balance)])),
      createTable("Orders", ["Book", "Order"], (view.orders ?? []).map((/** @type {Message} */ order) => [createLink("book", order.commodity), order.order_id ?? "payable"])),
    ),
    createTimeline("Latest transactions", history?.records), itemTable,
  ];
}

/** @param {string} itemID */
export async function renderItem(itemID) {
  const [{ item: location }, { history }] = await Promise.all([
    callLedger({ get_item: { item_id: itemID } }), callLedger({ get_provenance: { item_id: itemID } }),
  ]);
  const { item } = location;
  return [
    createRow(
      createFigure(item ? "Owner" : "Last owner", createLink("account", location.account)),
      createFigure("Stack", item ? `${formatInteger(item.quantity)} of type ${item.type}` : "No longer exists"),
      createFigure("Escrow", describeLease(location.session, location.epoch)),
    ),
    createTimeline("Provenance, newest first", history?.records),
  ];
}
