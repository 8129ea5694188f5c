// Lists of transactions, and the view of one.
import { callLedger, findInLedger } from "./api.js";
import { createExpandableList, describeEffect, listEffects } from "./effects.js";
import { createElement, createFigure, createLink, createNoRecord, createRow, createSection } from "./elements.js";
import { formatBytes, formatEnum, formatKind, formatRequestID, formatTime, ledgerKinds, matchesKind, parseID, parseRequestID } from "./format.js";
import { createPagedTable, createTable } from "./tables.js";

/** @typedef {import("./api.js").Message} Message */
/** @typedef {import("./elements.js").Content} Content */

const pageSize = 50;
/** A search examines at most searchPageSize * maxRequestCount records for each press of the button. */
const searchPageSize = 500, maxRequestCount = 20;
const transactionEffectCount = 200;

/** A history page has the effects of one account or book. These kinds have their order or their note in another's part. */
const splitKinds = [".place_order", ".amend_order", ".cancel_orders", ".halt", ".set_book_fees"];

/** @param {Message} record @returns {string[]} */
function listDetails(record) {
  const metadataLabel = { compensation: "ticket", ticket: "ticket", ".freeze": "note", ".halt": "note", ".set_book_fees": "note" }[String(record.kind)];
  return [
    record.operator && `by ${record.operator}`, record.reason && `reason ${record.reason}`,
    record.metadata && record.kind !== ".import" && `${typeof metadataLabel === "string" ? metadataLabel : "metadata"} ${formatBytes(record.metadata)}`,
  ].filter(Boolean);
}

/** Returns the kind, as a link to the whole transaction if that has a request ID. @param {Message} record */
export function createTransactionLink(record) {
  const kind = formatKind(record.kind);
  return record.request_id ? createElement("a", { href: `#transaction/${record.actor}/${formatRequestID(record.request_id)}/${record.transaction_id}` }, kind) : kind;
}

/** @param {Message} record @param {Message[]} effects @returns {Content[]} */
function createRecordRow(record, effects) {
  return [
    createElement("time", {}, formatTime(record.timestamp)),
    createElement("div", {}, createTransactionLink(record), ...listDetails(record).map((detail) => createElement("div", { class: "detail" }, detail))),
    createLink("account", record.actor), effects.length > 0 ? createExpandableList("div", effects, describeEffect) : "",
  ];
}

/** Adds the orders and the note that a history page lacks, but not the bookkeeping of the escrow. @param {Message} record */
async function completeRecord(record) {
  if (!splitKinds.includes(record.kind)) {
    return record;
  }
  const { transaction } = await callLedger({ get_transaction: { actor: record.actor, request_id: record.request_id, transaction_id: record.transaction_id } });
  return { ...transaction, effects: transaction.effects?.filter((/** @type {Message} */ effect) => effect.type !== "EFFECT_TYPE_ESCROW_CHANGED") };
}

/**
 * Pages through a list_history or get_provenance request.
 * @param {string} title @param {"list_history" | "get_provenance"} method @param {Message} query
 *   Its kind may be as the page shows it.
 * @param {(effect: Message) => boolean} [isSelected] If set, only these effects and their records are shown.
 */
export function createRecordTable(title, method, query, isSelected) {
  let position = {};
  // The ledger's ".freeze" and a game's "freeze" are shown alike, and a request can select only one kind.
  const isAmbiguousKind = ledgerKinds.some((kind) => kind !== query.kind && matchesKind(kind, query.kind));
  const request = { ...query, kind: isAmbiguousKind ? undefined : query.kind, limit: isSelected || isAmbiguousKind ? searchPageSize : pageSize };
  return createPagedTable(title, ["Time (UTC)", "Transaction", "Actor", "Effects"], async () => {
    for (let requestCount = 1; ; requestCount++) {
      const { history: page = {} } = await callLedger({ [method]: { ...request, ...position } });
      const /** @type {Message[]} */ records = (page.records ?? []).filter((/** @type {Message} */ { kind = "" }) => !isAmbiguousKind || matchesKind(kind, query.kind));
      const rows = isSelected
        ? records.flatMap((record) => [listEffects(record).filter(isSelected)].filter((effects) => effects.length > 0).map((effects) => createRecordRow(record, effects)))
        : (method === "list_history" ? await Promise.all(records.map(completeRecord)) : records).map((record) => createRecordRow(record, listEffects(record)));
      position = method === "list_history" ? { before: page.next } : { cursor: page.cursor };
      if (rows.length > 0 || !page.next || requestCount === maxRequestCount) {
        return { rows, hasMore: Boolean(page.next), note: page.next && `Transactions before ${formatTime(page.next.timestamp ?? "0")} are not read yet.` };
      }
    }
  });
}

/** @param {string[]} accounts */
function createAccountList(accounts = []) {
  return accounts.length > 0 ? createExpandableList("div", accounts, (account) => createElement("span", {}, createLink("account", account), " ")) : "";
}

/** A rejection does not advance its shard's clock, which stands still while the shard is idle and starts at 0. @param {Message} record */
function describeTime(record) {
  if (!record.timestamp) {
    return "Not recorded";
  }
  return record.error ? `At or after ${formatTime(record.timestamp)}` : formatTime(record.timestamp);
}

/** @param {string[]} parameters The actor, the request ID and, optionally, the transaction ID of one of its two results. */
export async function renderTransaction([actor = "", requestID, transactionID]) {
  const lookup = { actor: parseID("Actor", actor), request_id: parseRequestID(requestID) };
  const response = await findInLedger({ get_transaction: { ...lookup, transaction_id: transactionID ? parseID("Transaction ID", transactionID) : undefined } });
  if (!response) {
    return [createNoRecord(`Account ${actor} has no request ${requestID}.`)];
  }
  const record = response.transaction, effects = listEffects(record);
  /** @type {Content[][]} */
  const fields = [
    ["Time (UTC)", describeTime(record)], ["Transaction ID", record.transaction_id], ["Request ID", requestID],
    ["Rejection", record.error && `${formatEnum(record.error.code, "CODE_")}: ${record.error.message ?? ""}`], ["Details", listDetails(record).join(", ")],
    ["Session", record.session && `location ${record.session.location}, incarnation ${record.session.incarnation}`],
    ["Other accounts", createAccountList(record.other_accounts)], ["Related accounts", createAccountList(record.related_accounts)],
  ];
  return [
    createRow(
      createFigure("Transaction", formatKind(record.kind ?? "")), createFigure("Actor", createLink("account", record.actor)),
      createFigure("Result", record.error ? "Rejected" : "Committed", record.error ? "bad" : "good"),
    ),
    createTable("Record", ["Field", "Value"], fields.filter(([, value]) => value)),
    createSection(`Effects (${effects.length})`, createExpandableList("div", effects, describeEffect, transactionEffectCount)),
  ];
}
