// Conversions between the API's values and the text that a person reads or types.

const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 4 });

/** @param {number} value */
export function formatCompact(value) {
  return compact.format(value);
}

/** Formats an integer of any size exactly. @param {string | number | bigint} value */
export function formatInteger(value = 0) {
  return BigInt(value).toLocaleString("en-US");
}

/** @param {string | bigint} unixNanoseconds */
export function formatTime(unixNanoseconds) {
  return new Date(Number(BigInt(unixNanoseconds) / 1000000n)).toISOString().replace("T", " ").replace("Z", "");
}

/** @param {number} unixMilliseconds */
export function formatClock(unixMilliseconds) {
  return new Date(unixMilliseconds).toISOString().slice(11, 19);
}

/** @param {number} unixMilliseconds */
export function formatMinute(unixMilliseconds) {
  return new Date(unixMilliseconds).toISOString().slice(0, 16).replace("T", " ");
}

/** @param {string} name @param {string} prefix */
export function formatEnum(name = "", prefix) {
  return name.replace(prefix, "").replaceAll("_", " ").toLowerCase();
}

/** The values of TransactionRecord.kind that the ledger itself assigns. */
export const ledgerKinds = [
  ".checkout", ".extend_lease", ".return", ".place_order", ".cancel_orders", ".amend_order", ".import", ".freeze", ".halt",
  ".set_book_fees", ".settlement", ".expiry", ".freeze_cancellation", ".revocation", ".open_session", ".close_session",
  ".publish_catalog", ".enforce_catalog",
];

/** Reports whether text is kind, as stored or as shown. @param {string} kind @param {string} text */
export function matchesKind(kind, text) {
  return text === kind || text === formatKind(kind) || `.${text}` === kind;
}

/** Reports whether text has a token or a sign-in code. A kind is too short to be a token. @param {string} text */
export function containsCredential(text) {
  return /mt1\.[\w-]{32}|mc1\.[A-Z2-7]{26}/.test(text);
}

/** The ledger's own kinds start with a dot. @param {string} kind */
export function formatKind(kind) {
  return kind.startsWith(".") ? kind.slice(1).replaceAll("_", " ") : kind;
}

/** @param {string} base64 */
function decodeBase64(base64) {
  return Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
}

/** @param {Uint8Array} bytes */
function formatHex(bytes) {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Returns printable UTF-8 in quotes, and other bytes in hexadecimal. @param {string} base64 */
export function formatBytes(base64 = "") {
  const bytes = decodeBase64(base64), text = new TextDecoder().decode(bytes);
  return /[\0-\x08\x0e-\x1f\x7f\ufffd]/.test(text) ? `0x${formatHex(bytes)}` : text && `“${text}”`;
}

/** @param {string} base64 */
export function formatRequestID(base64) {
  return formatHex(decodeBase64(base64)).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** Returns the base64 form of a UUID. @param {string} text */
export function parseRequestID(text = "") {
  const digits = text.replaceAll("-", "");
  if (!/^[0-9a-f]{32}$/i.test(digits)) {
    throw new Error(`Request ID “${text}” is not a UUID.`);
  }
  return btoa(digits.replace(/../g, (pair) => String.fromCharCode(parseInt(pair, 16))));
}

/** Accepts only decimal digits, since the API also reads "1e3" as a number. @param {string} label @param {string} text */
export function parseID(label, text, bitCount = 64, maxID = 2n ** BigInt(bitCount) - 1n) {
  if (!/^\d+$/.test(text) || BigInt(text) === 0n || BigInt(text) > maxID) {
    throw new Error(`${label} “${text}” is not a whole number from 1 to ${maxID}.`);
  }
  return String(BigInt(text));
}

/** Returns the Unix milliseconds of a date, with an optional time, in UTC. @param {string} label @param {string} text */
export function parseTime(label, text) {
  const [, date, time = "00:00"] = /^(2[01]\d\d-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)Z?)?$/.exec(text) ?? [];
  const unixMilliseconds = Date.parse(`${date}T${time}Z`);
  if (Number.isNaN(unixMilliseconds) || !new Date(unixMilliseconds).toISOString().startsWith(date)) {
    throw new Error(`${label} “${text}” is not a time such as 2027-01-31 18:30.`);
  }
  return unixMilliseconds;
}

/** @param {number} unixMilliseconds */
export function convertToTimestamp(unixMilliseconds) {
  return String(BigInt(unixMilliseconds) * 1000000n);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
