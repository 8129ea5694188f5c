// Builders of page elements. Values become text nodes, so data from the ledger is never parsed as HTML.

/** @typedef {Node | string} Content */

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const isGraphic = ["svg", "line", "polyline", "circle", "text"].includes(tag);
  const element = isGraphic ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** @param {string} title @param {Content[]} children */
export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), ...children);
}

/** @param {Content[]} sections */
export function createRow(...sections) {
  return createElement("div", { class: "row" }, ...sections);
}

/** @param {string} title @param {Content} value @param {string} className */
export function createFigure(title, value, className = "") {
  return createSection(title, createElement("div", { class: `figure ${className}` }, value));
}

/** @param {string} title @param {string[]} headings @param {Content[][]} rows */
export function createTable(title, headings, rows) {
  const head = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const body = rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell))));
  return createSection(title, rows.length > 0 ? createElement("table", {}, head, ...body) : "None");
}

/** @param {string} view @param {string | number | undefined} id */
export function createLink(view, id) {
  return id ? createElement("a", { href: `#${view}/${id}` }, String(id)) : "";
}

/** @param {string} label @param {string} value @param {(value: string) => void} onSubmit */
export function createForm(label, value, onSubmit) {
  const input = /** @type {HTMLInputElement} */ (createElement("input", { placeholder: label, "aria-label": label, value }));
  const form = createElement("form", {}, input, createElement("button", {}, "Open"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit(input.value.trim());
  });
  return form;
}

/** Formats an integer of any size exactly. @param {string | number | bigint} value */
export function formatInteger(value = 0) {
  return BigInt(value).toLocaleString("en-US");
}

/** @param {string} unixNanoseconds */
export function formatTime(unixNanoseconds) {
  return new Date(Number(BigInt(unixNanoseconds) / 1000000n)).toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {string} name @param {string} prefix */
export function formatEnum(name = "", prefix) {
  return name.replace(prefix, "").replaceAll("_", " ").toLowerCase();
}
