// Shows the view that the URL's fragment names: #VIEW/ID. #token=TOKEN signs in, and may add &view=VIEW/ID.
import { hasToken, saveToken } from "./api.js";
import { renderCluster } from "./cluster.js";
import { renderBook, renderSupply } from "./economy.js";
import { createElement, createForm } from "./elements.js";
import { renderAccount, renderItem } from "./holdings.js";

const refreshIntervalMs = 1000;

/** @type {Record<string, {render: (...parameters: string[]) => Promise<Node[]>, idLabel?: string, isLive?: boolean}>} */
const views = {
  cluster: { render: renderCluster, isLive: true },
  account: { render: renderAccount, idLabel: "Account ID" },
  item: { render: renderItem, idLabel: "Item ID" },
  book: { render: renderBook, idLabel: "Commodity", isLive: true },
  supply: { render: renderSupply },
};

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const errorLine = /** @type {HTMLElement} */ (document.querySelector("#error"));

/** @param {string} message */
function showError(message) {
  errorLine.textContent = message;
  errorLine.hidden = message === "";
}

/** Fills content, again and again if the view is live, until another view replaces it.
 * @param {Element} content @param {(typeof views)[string]} view @param {string[]} parameters */
async function updateContent(content, view, parameters) {
  let message = "";
  try {
    content.replaceChildren(...(await view.render(...parameters)));
  } catch (error) {
    message = error instanceof Error ? error.message : String(error);
    content.replaceChildren();
  }
  if (!content.isConnected) {
    return;
  }
  if (!hasToken()) {
    showView();
  } else if (view.isLive) {
    setTimeout(() => content.isConnected && updateContent(content, view, parameters), refreshIntervalMs);
  }
  showError(message);
}

function showView() {
  const signIn = new URLSearchParams(location.hash.slice(1)), token = signIn.get("token");
  if (token) {
    saveToken(token);
    history.replaceState(null, "", `#${signIn.get("view") ?? "cluster"}`);
  }
  showError("");
  if (!hasToken()) {
    main.replaceChildren(createForm("Token of a reader credential", "", (typed) => (location.hash = `token=${encodeURIComponent(typed)}`)));
    return;
  }
  const [requestedName, ...parameters] = location.hash.slice(1).split("/").map(decodeURIComponent);
  const name = Object.hasOwn(views, requestedName) ? requestedName : "cluster", view = views[name];
  for (const link of document.querySelectorAll("nav a")) {
    link.toggleAttribute("aria-current", link.getAttribute("href") === `#${name}`);
  }
  main.replaceChildren();
  if (view.idLabel) {
    main.append(createForm(view.idLabel, parameters[0] ?? "", (id) => (location.hash = `${name}/${id}`)));
  }
  if (!view.idLabel || parameters[0]) {
    updateContent(main.appendChild(createElement("div", { class: "content" }, "Loading…")), view, parameters);
  }
}

addEventListener("hashchange", showView);
showView();
