// Builders of page elements. Values become text nodes, so data from the ledger is never parsed as HTML.
import { containsCredential } from "./format.js";

/** @typedef {Node | string} Content */

const graphicTags = ["svg", "g", "line", "polyline", "rect", "circle", "text", "title"];

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = graphicTags.includes(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * Makes the children of parent equal to children, and keeps every node that can stay, with its scroll position,
 * selection and focus. A kept node also keeps its listeners.
 * @param {Element} parent @param {Node[]} children
 */
export function patchChildren(parent, children) {
  const existing = [...parent.childNodes];
  existing.slice(children.length).forEach((node) => node.remove());
  for (const [index, child] of children.entries()) {
    const node = existing[index];
    if (!node) {
      parent.append(child);
    } else if (node.nodeName !== child.nodeName) {
      node.replaceWith(child);
    } else if (node instanceof Element && child instanceof Element) {
      for (const name of new Set([...node.getAttributeNames(), ...child.getAttributeNames()])) {
        const value = child.getAttribute(name);
        if (value === null) {
          node.removeAttribute(name);
        } else if (value !== node.getAttribute(name)) {
          node.setAttribute(name, value);
        }
      }
      patchChildren(node, [...child.childNodes]);
    } else if (node.nodeValue !== child.nodeValue) {
      node.nodeValue = child.nodeValue;
    }
  }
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

/** @param {Content[]} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** @param {string} explanation */
export function createNoRecord(explanation) {
  return createElement("section", {}, createElement("div", { class: "figure" }, "No record"), createNote(explanation));
}

/** @param {string} label @param {() => void} onClick */
export function createButton(label, onClick) {
  const button = createElement("button", { type: "button" }, label);
  button.addEventListener("click", onClick);
  return button;
}

/** Returns the fragment of a view. @param {string} path @param {Record<string, string>} options Empty values are omitted. */
export function formatFragment(path, options = {}) {
  const query = new URLSearchParams(Object.entries(options).filter(([, value]) => value !== "")).toString();
  return `#${path}${query && "?"}${query}`;
}

/** @param {string} view @param {string | number | undefined} id */
export function createLink(view, id) {
  return id ? createElement("a", { href: `#${view}/${id}` }, String(id)) : "";
}

/** Returns the text that follows "book". @param {{commodity?: number | string, market?: number | string}} book */
export function formatBook({ commodity, market }) {
  return market ? `${commodity} of market ${market}` : String(commodity);
}

/** @param {{commodity?: number | string, market?: number | string}} book */
export function createBookLink({ commodity, market }, text = formatBook({ commodity, market })) {
  return createElement("a", { href: `#book/${commodity}${market ? `/${market}` : ""}` }, text);
}

/** Shows the view at fragment with new data, also if it is the present one. @param {string} fragment */
export function openView(fragment) {
  if (fragment !== location.hash) {
    history.pushState(null, "", fragment);
  }
  dispatchEvent(new Event("hashchange"));
}

/**
 * Only a field named token accepts a credential, because the other values go into the address, the title and the browser's history.
 * @param {Record<string, string>} labels The label of each field, by name.
 * @param {Record<string, string>} values
 * @param {string} buttonLabel
 * @param {(values: Record<string, string>) => void} onSubmit
 */
export function createForm(labels, values, buttonLabel, onSubmit) {
  const inputs = Object.entries(labels).map(([name, label]) => /** @type {HTMLInputElement} */ (
    createElement("input", { name, placeholder: label, title: label, "aria-label": label, value: values[name] ?? "", autocomplete: "off", autocapitalize: "off" })));
  const form = createElement("form", { novalidate: "" }, ...inputs, createElement("button", {}, buttonLabel));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    for (const input of inputs) {
      input.setCustomValidity(input.name !== "token" && containsCredential(input.value) ? "This is a token or a sign-in link. Only the sign-in form takes it." : "");
    }
    if (inputs.every((input) => input.reportValidity())) {
      onSubmit(Object.fromEntries(inputs.map((input) => [input.name, input.value.trim()])));
    }
  });
  return form;
}
