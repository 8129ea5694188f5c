// Tables. None drops a row: one that shows only a part has a button for the next.
import { createButton, createElement, createNote, createSection } from "./elements.js";
import { formatError } from "./format.js";

/** @typedef {import("./elements.js").Content} Content */
/** @typedef {{rows: Content[][], hasMore: boolean, note?: string}} Page */

const maxPhoneColumnCount = 3;
const listPageSize = 500;

/** On a phone, a row of a table with many columns becomes a block of labelled values. @param {string[]} headings @param {Content[]} cells */
function createTableRow(headings, cells) {
  return createElement("tr", {}, ...cells.map((cell, index) => createElement("td", { "data-label": headings[index] }, ...(cell === "" ? [] : [cell]))));
}

/** @param {string[]} headings @param {Content[][]} rows */
function createTableElement(headings, rows) {
  return createElement("table", { class: headings.length > maxPhoneColumnCount ? "wide" : "" },
    createElement("thead", {}, createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, ...rows.map((cells) => createTableRow(headings, cells))));
}

/** @param {string} title @param {string[]} headings @param {Content[][]} rows @param {Content[]} footer */
export function createTable(title, headings, rows, ...footer) {
  return createSection(title, rows.length > 0 ? createElement("div", { class: "scroll" }, createTableElement(headings, rows)) : createNote("None"), ...footer);
}

/**
 * Returns a section that appends the result of loadPage at each press of its button, and that function itself.
 * @param {string} title @param {string[]} headings @param {() => Promise<Page>} loadPage
 */
export function createPagedTable(title, headings, loadPage) {
  const table = createTableElement(headings, []), body = /** @type {Element} */ (table.lastElementChild), note = createNote();
  const button = createButton("Show", () => appendPage().catch((error) => (note.textContent = formatError(error))));
  table.toggleAttribute("hidden", true);
  async function appendPage() {
    button.toggleAttribute("disabled", true);
    const page = await loadPage().finally(() => button.toggleAttribute("disabled", false));
    body.append(...page.rows.map((cells) => createTableRow(headings, cells)));
    const rowCount = body.childElementCount;
    table.toggleAttribute("hidden", rowCount === 0);
    button.toggleAttribute("hidden", !page.hasMore);
    button.textContent = "Show more";
    note.textContent = page.hasMore ? `${rowCount} shown. ${page.note ?? "There may be more."}` : rowCount === 0 ? "None" : `All ${rowCount} shown.`;
    return { rowCount, hasMore: page.hasMore };
  }
  return { section: createSection(title, table, createElement("footer", {}, button, note)), appendPage };
}

/** Returns a loadPage for rows that are already in memory. @param {Content[][]} rows @returns {() => Promise<Page>} */
export function splitIntoPages(rows) {
  return async () => ({ rows: rows.splice(0, listPageSize), hasMore: rows.length > 0, note: `${rows.length} more.` });
}

/** @param {string} title @param {string[]} headings @param {Content[][]} rows */
export async function createLongTable(title, headings, rows) {
  const { section, appendPage } = createPagedTable(title, headings, splitIntoPages(rows));
  const table = section.children[1], box = createElement("div", { class: "scroll" });
  table.replaceWith(box);
  box.append(table);
  await appendPage();
  return section;
}
