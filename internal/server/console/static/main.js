// Shows the view that the URL's fragment names: #VIEW/ID?OPTIONS. #code=CODE or #token=TOKEN signs in, and may add &cluster=ID and &view=VIEW/ID.
import { cancelViewRequests, createSignInCode, deleteToken, getRetryError, getStatus, getToken, redeemSignInCode, signIn } from "./api.js";
import { renderCluster } from "./cluster.js";
import { connection, describeNode, getClusterTime, sleep, startMonitoring } from "./connection.js";
import { createButton, createElement, createForm, createNote, openView, patchChildren } from "./elements.js";
import { containsCredential, formatClock, formatError } from "./format.js";
import { renderAccount, renderItem } from "./holdings.js";
import { renderBook, renderBookHistory } from "./market.js";
import { renderTransaction } from "./records.js";
import { switchScrollPosition } from "./scroll.js";
import { renderSupply } from "./supply.js";

/** @typedef {(parameters: string[], options: Record<string, string>) => Promise<Node[]>} Render */

const refreshIntervalMs = 1000, staleAgeMs = 4000, nodeListIntervalMs = 30000, statusLineIntervalMs = 250, maxNodeLinkCount = 5;

/** renderLive runs every second, and renderOnce at each visit. @type {Record<string, {renderLive?: Render, renderOnce?: Render, idLabel?: string, scopeLabel?: string}>} */
const views = {
  cluster: { renderLive: renderCluster },
  account: { renderOnce: renderAccount, idLabel: "Account ID" },
  item: { renderOnce: renderItem, idLabel: "Item ID" },
  transaction: { renderOnce: renderTransaction },
  book: { renderLive: renderBook, renderOnce: renderBookHistory, idLabel: "Commodity", scopeLabel: "Market (empty: global)" },
  supply: { renderOnce: renderSupply },
};

const [main, alerts, source, signOutButton] = ["main", "#alerts", "#source", "#sign-out"].map((selector) => /** @type {HTMLElement} */ (document.querySelector(selector)));

/** The state of the present view. Each visit has its own, so a late answer cannot change a later visit. */
let visit = { readTime: 0, readClusterTime: 0, isLive: false, error: "" };

/** Moves the sign-in to the node that the page reads from. "Sign out" there could not delete this origin's token. */
async function openOnNode() {
  const { node } = connection, code = await createSignInCode();
  if (node === connection.node && node !== connection.home) {
    deleteToken();
    location.assign(`${node.origin}/console/#${new URLSearchParams({ code, cluster: connection.clusterID, view: location.hash.slice(1) })}`);
  }
}

/** A link does not sign in, because the browser has not verified its node. The button does, and leads to the verified one. */
function listConnectionAlerts() {
  const { node, home, failure, homeFailure, otherNodes } = connection;
  if (failure) {
    const links = [...otherNodes, home].sort((left, right) => left.id - right.id).slice(0, maxNodeLinkCount).flatMap((other) => (
      [" ", createElement("a", { href: `${other.origin}/console/${location.hash}`, target: "_blank" }, `node ${describeNode(other)}`)]));
    const advice = " No other node is usable. If this browser has not accepted a node's present certificate, open that node:";
    return [createElement("p", {}, `Node ${describeNode(node)} ${failure}.${advice}`, ...links)];
  }
  const buttons = getToken() ? [createButton("Open it there", () => openOnNode().catch((error) => showView(formatError(error))))] : [];
  return node === home ? [] : [createElement("p", {},
    `Node ${describeNode(home)} ${homeFailure}. This page now reads from node ${describeNode(node)}. `, ...buttons)];
}

function updateStatusLines() {
  const ageMs = Date.now() - visit.readTime, isStale = visit.readTime > 0 && ageMs > staleAgeMs && (visit.isLive || connection.failure !== "");
  main.classList.toggle("stale", isStale);
  const messages = [visit.error, getRetryError(), isStale ? `The data below is ${Math.floor(ageMs / 1000)} s old.` : ""].filter(Boolean);
  patchChildren(alerts, [...listConnectionAlerts(), ...messages.map((message) => createElement("p", {}, message))]);
  const age = !visit.isLive && ageMs > staleAgeMs ? `, ${ageMs < 60000 ? `${Math.floor(ageMs / 1000)} s` : `${Math.floor(ageMs / 60000)} min`} ago` : "";
  patchChildren(source, [new Text(visit.readTime ? `Read at ${formatClock(visit.readClusterTime)} UTC${age}` : "")]);
  signOutButton.hidden = !getToken();
}

/** Fills content once, or until the next visit. A failure leaves the last data. @param {Element} content @param {() => Promise<Node[]>} render @param {boolean} isLive */
async function updateContent(content, render, isLive) {
  const ownVisit = visit;
  let hasData = false;
  do {
    try {
      const nodes = await render();
      isLive ? patchChildren(content, nodes) : content.replaceChildren(...nodes);
      hasData = true;
      Object.assign(ownVisit, { readTime: Date.now(), readClusterTime: getClusterTime(), error: "" });
    } catch (error) {
      ownVisit.error = formatError(error);
      if (!hasData) {
        content.replaceChildren();
      }
    }
    if (ownVisit === visit && !getToken()) {
      showView(ownVisit.error);
    }
    updateStatusLines();
  } while (isLive && (await sleep(refreshIntervalMs), ownVisit === visit));
}

/** Signs in with link, and shows its view or else destination. @param {{origin: string, hash: string}} link @param {string} destination */
async function followSignInLink({ origin, hash }, destination) {
  const { code, token = "", cluster = connection.clusterID, view = destination } = Object.fromEntries(new URLSearchParams(hash.slice(1)));
  history.replaceState(null, "", `#${view}`);
  try {
    if (cluster !== connection.clusterID) {
      throw new Error(`The link is for cluster ${cluster}, and this is cluster ${connection.clusterID}.`);
    }
    await signIn(code ? await redeemSignInCode(origin, code) : token);
    showView();
  } catch (error) {
    showView(formatError(error));
  }
}

/** Returns the first link in text, which may be a whole line of a terminal. @param {string} text */
function parseLink(text) {
  const link = /https:\S+/.exec(text)?.[0] ?? "";
  return URL.canParse(link) ? new URL(link) : undefined;
}

function createSignInForm() {
  return createForm({ token: "Token or console link" }, {}, "Sign in", ({ token }) => (
    followSignInLink(parseLink(token) ?? { origin: location.origin, hash: `#${new URLSearchParams({ token })}` }, location.hash.slice(1))));
}

/** Returns text unchanged if it is not valid percent-encoding, so that the error can quote it. @param {string} text */
function decodeParameter(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

/** @param {string} signInError */
function showView(signInError = "") {
  cancelViewRequests();
  switchScrollPosition();
  visit = { readTime: 0, readClusterTime: 0, isLive: false, error: "" };
  main.replaceChildren(...(signInError ? [createElement("p", { class: "bad" }, signInError)] : []));
  updateStatusLines();
  const fragment = location.hash.slice(1);
  if (["code", "token"].some((name) => new URLSearchParams(fragment).has(name))) {
    followSignInLink(location, "cluster");
    return;
  }
  if (containsCredential(fragment)) {
    history.replaceState(null, "", "#cluster");
    showView("The address held a token or a sign-in link, which has been removed.");
    return;
  }
  if (!getToken()) {
    main.append(createSignInForm(), createNote("Paste the link that `meridian console` prints, or the token of a reader's credentials file."));
    return;
  }
  const [path, query] = fragment.split("?"), [requestedName, ...parameters] = path.split("/").map(decodeParameter);
  const name = Object.hasOwn(views, requestedName) ? requestedName : "cluster", { renderLive, renderOnce, idLabel, scopeLabel } = views[name];
  const options = Object.fromEntries(new URLSearchParams(query));
  document.title = `${[name, ...parameters.slice(0, 1)].join(" ")} · Meridian`;
  for (const link of document.querySelectorAll("header nav a")) {
    link.toggleAttribute("aria-current", link.getAttribute("href") === `#${name}`);
  }
  if (idLabel) {
    main.append(createForm({ id: idLabel, ...(scopeLabel && { scope: scopeLabel }) }, { id: parameters[0], scope: parameters[1] }, "Open", ({ id, scope }) => (
      openView(`#${name}/${encodeURIComponent(id)}${scope ? `/${encodeURIComponent(scope)}` : ""}`))));
  }
  visit.isLive = Boolean(renderLive);
  for (const render of idLabel && !parameters[0] ? [] : [renderLive, renderOnce]) {
    if (render) {
      updateContent(main.appendChild(createElement("div", { class: "content" }, createNote("Loading…"))), () => render(parameters, options), render === renderLive);
    }
  }
}

/** Keeps the list of the nodes current on every view. A change of view cancels the request, which is then repeated. */
async function monitorNodeList() {
  for (;;) {
    await sleep(getToken() ? await getStatus().then(() => nodeListIntervalMs, () => refreshIntervalMs) : refreshIntervalMs);
  }
}

startMonitoring();
setInterval(updateStatusLines, statusLineIntervalMs);
while (!connection.clusterID) {
  await sleep(20);
}
addEventListener("hashchange", () => showView());
// Another tab has signed in or out.
addEventListener("storage", () => showView());
// The back-forward cache keeps the data of a page that has signed out since.
addEventListener("pageshow", (event) => event.persisted && showView());
// A link to the present view causes no hashchange.
addEventListener("click", (event) => event.target instanceof HTMLAnchorElement && event.target.href === location.href && showView());
signOutButton.addEventListener("click", () => {
  deleteToken();
  showView();
});
showView();
monitorNodeList();
