// Shows the view that the URL's fragment names: #VIEW/ID?OPTIONS. #token=TOKEN signs in, and may add &cluster=ID and &view=VIEW/ID.
import { cancelViewRequests, deleteToken, getStatus, getToken, signIn } from "./api.js";
import { renderCluster } from "./cluster.js";
import { connection, describeNode, sleep, startMonitoring } from "./connection.js";
import { createButton, createElement, createForm, createNote, openView, patchChildren } from "./elements.js";
import { formatClock, formatError } from "./format.js";
import { renderAccount, renderItem } from "./holdings.js";
import { renderBook, renderBookHistory } from "./market.js";
import { renderTransaction } from "./records.js";
import { renderSupply } from "./supply.js";

/** @typedef {(parameters: string[], options: Record<string, string>) => Promise<Node[]>} Render */

const refreshIntervalMs = 1000, staleAgeMs = 4000, nodeListIntervalMs = 30000, statusLineIntervalMs = 250, maxNodeLinkCount = 5;

/** renderLive runs every second, and renderOnce at each visit. @type {Record<string, {renderLive?: Render, renderOnce?: Render, idLabel?: string}>} */
const views = {
  cluster: { renderLive: renderCluster },
  account: { renderOnce: renderAccount, idLabel: "Account ID" },
  item: { renderOnce: renderItem, idLabel: "Item ID" },
  transaction: { renderOnce: renderTransaction },
  book: { renderLive: renderBook, renderOnce: renderBookHistory, idLabel: "Commodity" },
  supply: { renderOnce: renderSupply },
};

const [main, alerts, source, signOutButton] = ["main", "#alerts", "#source", "#sign-out"].map((selector) => /** @type {HTMLElement} */ (document.querySelector(selector)));

/** The state of the present view. Each visit has its own, so a late answer cannot change a later visit. */
let visit = { readTime: 0, isLive: false, error: "" };

/** A link has no token, because the browser has not verified its node. The button has, and leads to the verified one. */
function listConnectionAlerts() {
  const { node, home, failure, homeFailure, otherNodes } = connection;
  if (failure) {
    const links = [...otherNodes, home].sort((left, right) => left.id - right.id).slice(0, maxNodeLinkCount).flatMap((other) => (
      [" ", createElement("a", { href: `${other.origin}/console/${location.hash}`, target: "_blank" }, `node ${describeNode(other)}`)]));
    const advice = " No other node is usable. If this browser has not accepted a node's present certificate, open that node:";
    return [createElement("p", {}, `Node ${describeNode(node)} ${failure}.${advice}`, ...links)];
  }
  const openOnNode = () => connection.isAnswering && location.assign(
    `${connection.node.origin}/console/#${new URLSearchParams({ token: getToken() ?? "", cluster: connection.clusterID, view: location.hash.slice(1) })}`);
  return node === home ? [] : [createElement("p", {},
    `Node ${describeNode(home)} ${homeFailure}. This page now reads from node ${describeNode(node)}. `, createButton("Open it there", openOnNode))];
}

function updateStatusLines() {
  const ageMs = Date.now() - visit.readTime, isStale = visit.readTime > 0 && ageMs > staleAgeMs && (visit.isLive || connection.failure !== "");
  main.classList.toggle("stale", isStale);
  const messages = [visit.error, isStale ? `The data below is ${Math.floor(ageMs / 1000)} s old.` : ""].filter(Boolean);
  patchChildren(alerts, [...listConnectionAlerts(), ...messages.map((message) => createElement("p", {}, message))]);
  const age = !visit.isLive && ageMs > staleAgeMs ? `, ${ageMs < 60000 ? `${Math.floor(ageMs / 1000)} s` : `${Math.floor(ageMs / 60000)} min`} ago` : "";
  patchChildren(source, [new Text(visit.readTime ? `Read at ${formatClock(visit.readTime)} UTC${age}` : "")]);
  signOutButton.hidden = !getToken();
}

/** Fills content once, or until the next visit. A failure leaves the last data. @param {Element} content @param {() => Promise<Node[]>} render @param {boolean} isLive */
async function updateContent(content, render, isLive) {
  const ownVisit = visit;
  do {
    try {
      const nodes = await render();
      isLive ? patchChildren(content, nodes) : content.replaceChildren(...nodes);
      Object.assign(ownVisit, { readTime: Date.now(), error: "" });
    } catch (error) {
      ownVisit.error = formatError(error);
      if (!ownVisit.readTime) {
        content.replaceChildren();
      }
    }
    if (ownVisit === visit && !getToken()) {
      showView(ownVisit.error);
    }
    updateStatusLines();
  } while (isLive && (await sleep(refreshIntervalMs), ownVisit === visit));
}

/** Signs in with the fragment of a link, and shows its view or else destination. @param {string} fragment @param {string} destination */
async function followSignInLink(fragment, destination) {
  const { token = "", cluster = connection.clusterID, view = destination } = Object.fromEntries(new URLSearchParams(fragment));
  history.replaceState(null, "", `#${view}`);
  try {
    if (cluster !== connection.clusterID) {
      throw new Error(`The link is for cluster ${cluster}, and this is cluster ${connection.clusterID}.`);
    }
    await signIn(token);
    showView();
  } catch (error) {
    showView(formatError(error));
  }
}

function createSignInForm() {
  return createForm({ token: "Token or console link" }, {}, "Sign in", ({ token }) => (
    followSignInLink(token.includes("#") ? token.slice(token.indexOf("#") + 1) : String(new URLSearchParams({ token })), location.hash.slice(1))));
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
  visit = { readTime: 0, isLive: false, error: "" };
  main.replaceChildren(...(signInError ? [createElement("p", { class: "bad" }, signInError)] : []));
  updateStatusLines();
  const fragment = location.hash.slice(1);
  if (new URLSearchParams(fragment).has("token")) {
    followSignInLink(fragment, "cluster");
    return;
  }
  if (!getToken()) {
    main.append(createSignInForm(), createNote("Paste the link that `meridian console` prints, or the token of a reader's credentials file."));
    return;
  }
  const [path, query] = fragment.split("?"), [requestedName, ...parameters] = path.split("/").map(decodeParameter);
  const name = Object.hasOwn(views, requestedName) ? requestedName : "cluster", { renderLive, renderOnce, idLabel } = views[name];
  const options = Object.fromEntries(new URLSearchParams(query));
  document.title = `${[name, ...parameters.slice(0, 1)].join(" ")} · Meridian`;
  for (const link of document.querySelectorAll("header nav a")) {
    link.toggleAttribute("aria-current", link.getAttribute("href") === `#${name}`);
  }
  if (idLabel) {
    main.append(createForm({ id: idLabel }, { id: parameters[0] }, "Open", ({ id }) => openView(`#${name}/${encodeURIComponent(id)}`)));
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
// A link to the present view causes no hashchange.
addEventListener("click", (event) => event.target instanceof HTMLAnchorElement && event.target.href === location.href && showView());
signOutButton.addEventListener("click", () => {
  deleteToken();
  showView();
});
showView();
monitorNodeList();
