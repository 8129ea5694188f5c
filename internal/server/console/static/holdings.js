// The account and item views.
import { callLedger, findInLedger } from "./api.js";
import { describeEffect } from "./effects.js";
import { createBookLink, createElement, createFigure, createForm, createLink, createNoRecord, createRow, createSection, formatFragment, openView } from "./elements.js";
import { convertToTimestamp, formatBytes, formatEnum, formatError, formatInteger, formatTime, parseID, parseTime } from "./format.js";
import { createRecordTable, createTransactionLink } from "./records.js";
import { createPagedTable, createTable, splitIntoPages } from "./tables.js";

/** @typedef {import("./api.js").Message} Message */

const firstItemCount = 15, itemPageSize = 200;

/** @param {Message | undefined} session @param {string | undefined} epoch */
function describeLease(session, epoch) {
  return session ? createElement("span", {}, `Epoch ${epoch} at `, createLink("account", session.location)) : "None";
}

/** @param {string} account */
function createItemTable(account) {
  let query = { item_limit: firstItemCount, after_item_id: "0" };
  return createPagedTable("Inventory", ["ID", "Type", "Quantity", "Container", "Attributes", "Escrow"], async () => {
    const [view] = (await callLedger({ read: { accounts: [{ account, ...query }] } })).read.accounts, /** @type {Message[]} */ items = view.items ?? [];
    query = { item_limit: itemPageSize, after_item_id: items.at(-1)?.id };
    const rows = items.map((item) => [
      createLink("item", item.id), String(item.type), formatInteger(item.quantity), createLink("item", item.container_id),
      item.attributes ? createElement("div", { class: "detail" }, formatBytes(item.attributes)) : "", item.checked_out ? "checked out" : "",
    ]);
    return { rows, hasMore: Boolean(view.has_more_items), note: `The account has ${formatInteger(view.item_count)}.` };
  });
}

/** @param {Message} book A BookView. */
function listOrderRows({ commodity, market, orders = [], payable_money: money, payable_quantity: quantity }) {
  const rows = orders.map((/** @type {Message} */ order) => [
    createBookLink({ commodity, market }), formatEnum(order.side, "SIDE_"), formatInteger(order.price), formatInteger(order.remaining_quantity),
    order.expire_time ? formatTime(order.expire_time) : "", order.id,
  ]);
  return money || quantity ? [...rows, [createBookLink({ commodity, market }), `awaits ${formatInteger(money)} money`, "", formatInteger(quantity), "", ""]] : rows;
}

/** @param {string} account */
function createOrderTable(account) {
  /** @type {Message | undefined} */
  let after;
  let takeRows = splitIntoPages([]), hasLoadedRows = false;
  return createPagedTable("Open orders", ["Book", "Side", "Price", "Remaining", "Expires (UTC)", "Order"], async () => {
    if (!hasLoadedRows) {
      const { orders = {} } = await callLedger({ list_orders: { account, after } });
      [after, takeRows] = [orders.next, splitIntoPages((orders.books ?? []).flatMap((/** @type {Message} */ { book }) => listOrderRows(book)))];
    }
    const { rows, hasMore } = await takeRows();
    hasLoadedRows = hasMore;
    return { rows, hasMore: hasMore || Boolean(after) };
  });
}

const historyTitle = "History, newest first", refusalCodes = ["CODE_INVALID_ARGUMENT", "CODE_LIMIT_EXCEEDED"];

/** Throws if filter is invalid. @param {string} account @param {Record<string, string>} filter */
function createFilteredRecordTable(account, filter) {
  const itemType = filter.type ? Number(parseID("Item type", filter.type, 32)) : 0;
  const query = { account, kind: filter.kind, before: filter.before ? { timestamp: convertToTimestamp(parseTime("Time", filter.before)) } : undefined };
  return createRecordTable(historyTitle, "list_history", query, itemType ? (effect) => effect.item_type === itemType || effect.commodity === itemType : undefined);
}

/** A filter that the page or the ledger refuses gives an error below its form. @param {string} account @param {Record<string, string>} filter */
function createHistoryTable(account, filter) {
  const createError = (/** @type {unknown} */ error) => createElement("p", { class: "bad" }, formatError(error));
  let /** @type {{section: Element, appendPage: () => Promise<unknown>}} */ table;
  try {
    const { section, appendPage } = createFilteredRecordTable(account, filter);
    const showRefusal = (/** @type {Error} */ error) => (
      refusalCodes.includes(String(error.cause)) ? section.lastElementChild?.replaceWith(createError(error)) : Promise.reject(error));
    table = { section, appendPage: () => appendPage().catch(showRefusal) };
  } catch (error) {
    table = { section: createSection(historyTitle, createError(error)), appendPage: async () => {} };
  }
  const labels = { type: "Item type", kind: "Kind (exact case), such as kill or place order", before: "Before (UTC): 2027-01-31 18:30" };
  table.section.firstElementChild?.after(createForm(labels, filter, "Filter", (values) => openView(formatFragment(`account/${account}`, values))));
  return table;
}

/** With a filter in options, the history comes before the holdings. @param {string[]} parameters @param {Record<string, string>} options */
export async function renderAccount([id], options) {
  const account = parseID("Account", id), hasFilter = Object.keys(options).length > 0;
  const items = createItemTable(account), orders = createOrderTable(account), history = createHistoryTable(account, options);
  const related = createRecordTable("Transactions that only name it, such as its kills as an attacker", "list_history", { related_account: account });
  const [{ read }, { history: latest }] = await Promise.all([
    callLedger({ read: { accounts: [{ account, wallets: true, status: true, item_limit: 1 }] } }), callLedger({ list_history: { account, limit: 1 } }),
    items.appendPage(), orders.appendPage(), history.appendPage(),
  ]);
  if (!latest?.records && !latest?.next) {
    return [createNoRecord(`No transaction has changed account ${account}.`), related.section];
  }
  const { status = {}, wallets = [], item_count: itemCount } = read.accounts[0];
  const holdings = [items.section, createRow(
    createTable("Wallets", ["Currency", "Balance"], wallets.map((/** @type {Message} */ wallet) => [String(wallet.currency), formatInteger(wallet.balance)])), orders.section,
  )];
  return [
    createRow(
      createFigure(`Account ${account}`, status.frozen ? "Frozen" : "Active", status.frozen ? "bad" : "good"),
      createFigure("Lease", describeLease(status.session, status.epoch)), createFigure("Items", formatInteger(itemCount)),
    ),
    ...(hasFilter ? [history.section, ...holdings] : [...holdings, history.section]), related.section,
  ];
}

/** @param {Message} record The item's last transaction. */
function describeDeletion(record) {
  return createSection("How it ended",
    createElement("div", {}, `${formatTime(record.timestamp)} UTC, `, createTransactionLink(record), ", actor ", createLink("account", record.actor) || "the ledger"),
    ...record.effects.map(describeEffect));
}

/** A sell order deletes a stack that it takes whole, but its units remain. @param {Message | undefined} record The item's last transaction. */
function createDeletedStackFigure(record) {
  const sale = record?.effects?.find((/** @type {Message} */ { type }) => type === "EFFECT_TYPE_ITEM_TO_MARKET");
  return sale ? createFigure("Stack", `Put into sell order ${sale.order_id}`) : createFigure("Stack", "No longer exists", "bad");
}

/** @param {string[]} parameters */
export async function renderItem([id]) {
  const itemID = parseID("Item", id), response = await findInLedger({ get_item: { item_id: itemID } });
  if (!response) {
    return [createNoRecord(`No item has ever had the ID ${itemID}.`)];
  }
  const { item, account, session, epoch } = response.item, ownQuery = { item_id: itemID, omit_ancestors: true };
  const history = createRecordTable("History of this item, newest first", "get_provenance", ownQuery);
  const provenance = createRecordTable("Provenance: also the stacks that it was split, merged, crafted or bought from", "get_provenance", { item_id: itemID });
  const [latest] = await Promise.all([item ? undefined : callLedger({ get_provenance: { ...ownQuery, limit: 1 } }), history.appendPage()]);
  const figures = item ? [
    createFigure("Stack", `${formatInteger(item.quantity)} of type ${item.type}`), createFigure("Owner", createLink("account", account)),
    createFigure("Container", createLink("item", item.container_id) || "None"), createFigure("Checked out", describeLease(session, epoch)),
  ] : [createDeletedStackFigure(latest?.history?.records?.[0]), createFigure("Last owner", createLink("account", account))];
  return [
    createRow(...figures), ...(item?.attributes ? [createSection("Attributes", createElement("div", { class: "detail" }, formatBytes(item.attributes)))] : []),
    ...(latest?.history?.records ?? []).map(describeDeletion), history.section, provenance.section,
  ];
}
