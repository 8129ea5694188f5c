// Describes the effects of a transaction in words. history.proto defines the fields of each type.
import { createBookLink, createButton, createElement, createLink } from "./elements.js";
import { formatBytes, formatEnum, formatInteger, formatTime } from "./format.js";

/** @typedef {import("./api.js").Message} Message */
/** @typedef {import("./elements.js").Content} Content */

const firstEffectCount = 8;
const effectPageSize = 500;

const money = "{amount} of currency {currency}", stack = "item {item_id} ({quantity} of type {item_type})";
const order = "{side} order {order_id} of {account} in book {commodity}", destination = "[ in container {container_id}][, attributes {attributes}]";

/** {NAME} stands for a field, and a part in brackets is omitted if its field is unset. A pair is indexed by the flag. @type {Record<string, string | string[]>} */
const templates = {
  MONEY_MINTED: `minted ${money} for {account}`,
  MONEY_BURNED: `burned ${money} of {account}`,
  MONEY_SENT: `{account} paid ${money} to {counterparty}`,
  MONEY_RECEIVED: `{account} received ${money} from {counterparty}`,
  MONEY_TO_MARKET: `{account} put ${money} into book {commodity}`,
  MONEY_FROM_MARKET: `{account} received ${money} from book {commodity}`,
  ITEM_MINTED: `minted ${stack} for {account}${destination}`,
  ITEM_BURNED: "burned {quantity} of item {item_id} (type {item_type}) of {account}{deletion}",
  ITEM_MOVED: "{account} moved item {item_id} (type {item_type}) to {container}",
  ITEM_SENT: `{account} sent ${stack} to {counterparty}`,
  ITEM_RECEIVED: `{account} received ${stack} from {counterparty}${destination}`,
  ITEM_SPLIT: "{account} split {quantity} off item {item_id} (type {item_type}) as item {related_item_id} for {counterparty}",
  ITEM_SPLIT_CREATED: `{account} received ${stack}, split off item {related_item_id} of {counterparty}${destination}`,
  ITEM_MERGED: "{account} merged item {related_item_id} ({quantity} of type {item_type}) into item {item_id}",
  ITEM_ATTRIBUTES_SET: "{account} set the attributes of item {item_id} (type {item_type})[ to {attributes}]",
  ITEM_TO_MARKET: "{account} put {quantity} of item {item_id} (type {item_type}) into order {order_id} in book {commodity}{deletion}",
  ITEM_FROM_MARKET: [
    `{account} received ${stack} from book {commodity}[ into container {container_id}]`,
    `{account} received ${stack} from book {commodity}[ into container {container_id}], from sellers that the history does not identify`,
  ],
  ITEMS_IMPORTED: "imported into {account}",
  IMPORTED_ITEM: `imported ${stack} into {account}`,
  CLAIM_SET: "claim {key} of {account} now has {holder}",
  LEASE_GRANTED: ["", " with all items"].map((scope) => `{account} checked out to location {counterparty} in epoch {epoch}${scope}[ with items {item_ids}]`),
  LEASE_EXTENDED: "lease {epoch} of {account} extended[ to items {item_ids}]",
  LEASE_RETURNED: ["{account} returned[ items {item_ids}] from lease {epoch}", "lease {epoch} of {account} released"],
  ACCOUNT_FROZEN: ["account {account} unfrozen", "account {account} frozen"],
  DRAW_LOCATIONS_SET: "{drawers} may now draw on {account}",
  FILL_REPORTED: `${order} {makerVerb} {quantity} at {price}[, fee {amount}], {remainder}[, metadata {attributes}]`,
  EXPIRY_REPORTED: `${order} was closed by the ledger with {quantity} left at {price}[, metadata {attributes}]`,
  SESSION_REVOKED: "the sessions of location {counterparty} up to incarnation {key} lost their leases",
  ORDER_RESTED: `${order} rests: {quantity} at {price}[, until {expire_time}][, for container {container_id}][, metadata {attributes}]`,
  ORDER_FILLED: "{counterparty} {takerVerb} {quantity} at {price} against " + order + "[, fee {amount}][ to account {key}]",
  ORDER_CANCELLED: `${order} cancelled: {quantity} at {price}`,
  ORDER_EXPIRED: `${order} closed by the ledger: {quantity} at {price}`,
  ORDER_REDUCED: `${order} reduced by {quantity} at {price}`,
  PAYABLE_DEFERRED: "book {commodity} owes {account} a further {amount} money and {quantity} units",
  PAYABLE_SETTLED: "book {commodity} settled {amount} money and {quantity} units with {account}",
  ESCROW_CHANGED: "the escrow of book {commodity} changed by {amount} money and {quantity} units",
  BOOK_HALTED: ["book {commodity} resumed", "book {commodity} halted"],
  BROKER_FEE_PAID: "{account} paid a broker fee of {amount} for order {order_id}[ to account {key}]",
  BOOK_FEES_SET: ["book {commodity} has the default fees", "book {commodity} has a sale fee of {amount} ppm and a broker fee of {quantity} ppm[, paid to account {key}]"],
};

/** @param {Message} effect @param {string} field @returns {Content[]} */
function formatField(effect, field) {
  const value = effect[field];
  switch (field) {
    case "account": case "counterparty": return [createLink("account", value)];
    case "item_id": case "related_item_id": case "container_id": return [createLink("item", value)];
    case "commodity": return [createBookLink(effect)];
    case "amount": case "quantity": case "price": return [formatInteger(value)];
    case "attributes": return [formatBytes(value)];
    case "expire_time": return [formatTime(value)];
    case "side": return [formatEnum(value, "SIDE_")];
    case "item_ids": return [createExpandableList("span", value, (id) => createElement("span", {}, createLink("item", id), " "))];
    case "drawers": return [effect.locations ? `locations ${effect.locations.map((/** @type {Message} */ range) => `${range.first} to ${range.last}`).join(", ")}` : "no location"];
    case "takerVerb": return [effect.side === "SIDE_BUY" ? "sold" : "bought"];
    case "makerVerb": return [effect.side === "SIDE_BUY" ? "bought" : "sold"];
    case "remainder": return [effect.remaining_quantity ? `${formatInteger(effect.remaining_quantity)} left` : "now closed"];
    case "deletion": return [effect.version ? "" : ", which deleted the stack"];
    case "container": return effect.container_id ? ["container ", createLink("item", effect.container_id)] : ["the top level"];
    case "holder": return effect.counterparty ? ["holder ", createLink("account", effect.counterparty)] : ["no holder"];
    default: return [String(value ?? 0)];
  }
}

/** @param {Message} effect */
export function describeEffect(effect) {
  const found = templates[String(effect.type).replace("EFFECT_TYPE_", "")];
  if (!found) {
    return createElement("div", {}, JSON.stringify(effect));
  }
  const template = (Array.isArray(found) ? found[Number(effect.flag ?? false)] : found)
    .replace(/\[(.*?\{(\w+)\})\]/g, (_, part, field) => (effect[field] ? part : ""));
  return createElement("div", {}, ...template.split(/[{}]/).flatMap((part, index) => (index % 2 === 0 ? [part] : formatField(effect, part))));
}

/** Returns the effects of record, with one for each item of an import. @param {Message} record @returns {Message[]} */
export function listEffects(record) {
  return (record.effects ?? []).flatMap((/** @type {Message} */ effect) => effect.items?.types?.map((/** @type {number} */ type, /** @type {number} */ index) => ({
    type: "IMPORTED_ITEM", account: effect.account, item_id: String(BigInt(effect.item_id) + BigInt(index)), item_type: type, quantity: effect.items.quantities[index],
  })) ?? effect);
}

/**
 * Shows the first of values, and a button for the others.
 * @template T @param {string} tag @param {T[]} values @param {(value: T) => Content} createEntry
 */
export function createExpandableList(tag, values, createEntry, firstCount = firstEffectCount) {
  let shownCount = 0;
  const button = createButton("", () => appendEntries(effectPageSize)), list = createElement(tag, { class: "list" }, button);
  function appendEntries(/** @type {number} */ count) {
    button.before(...values.slice(shownCount, (shownCount += count)).map(createEntry));
    const hiddenCount = values.length - shownCount;
    button.textContent = hiddenCount > effectPageSize ? `Show ${effectPageSize} of ${formatInteger(hiddenCount)} more` : `Show ${hiddenCount} more`;
    if (hiddenCount <= 0) {
      button.remove();
    }
  }
  appendEntries(firstCount);
  return list;
}
