// Signs in, and polls GET /v1/admin/status.

import { createElement, updateChildren } from "./dom.js";
import { formatTimeAndAge } from "./format.js";
import { drawOverview } from "./overview.js";
import { drawSite } from "./site.js";

const pollMilliseconds = 2000;
const timeoutMilliseconds = 6000;
const historyLength = 60;
const linksPerSite = 3;
const tokenKey = "haystore-admin-token";

const [freshness, signOutButton, outage, login, loginError, main] = ["freshness", "sign-out", "outage", "login", "login-error", "status"]
  .map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));
const tokenInput = /** @type {HTMLInputElement} */ (document.getElementById("token"));

/** @typedef {{token: string, status?: Status, receivedAt: number, histories: SiteHistory[], selectedNodes: Record<string, string>}} Session */
/** @type {Session | undefined} */
let currentSession;

/** @param {Session} session */
function showStatus({ status, histories, selectedNodes }) {
  if (status) updateChildren(main, drawOverview(status, status.sites.map((site, index) => drawSite(site, histories[index], selectedNodes[site.name]))));
}

/** @param {Session} session @param {Status} status */
function recordStatus(session, status) {
  Object.assign(session, { status, receivedAt: Date.now() });
  status.sites.forEach((site, index) => {
    const traffic = [...(session.histories[index]?.traffic ?? []), site.traffic].slice(-historyLength);
    if (!site.error) session.histories[index] = { site, traffic, receivedAt: session.receivedAt };
  });
}

/** @param {Session} session */
function drawNodeLinks({ status, histories }) {
  const reporter = histories.flatMap(({ site }) => site.nodes).find((node) => node.name === status?.reported_by);
  const reporterURL = URL.parse(reporter?.url ?? "");
  const hasAdminListener = reporterURL?.hostname === location.hostname && reporterURL.port !== location.port;
  return histories.flatMap(({ site }) => site.nodes.flatMap((node) => {
    const url = URL.parse(`${node.url}/status`);
    if (node === reporter || node.health !== "healthy" || !url?.protocol.match(/^https?:$/)) return [];
    if (hasAdminListener) url.port = location.port;
    return createElement("a", { href: url.href }, node.name);
  }).slice(0, linksPerSite));
}

/** @param {Session} session @param {string} problem */
const drawOutage = (session, problem) => createElement("div", "card",
  createElement("p", { class: "problem", role: "alert" }, `This node does not answer (${problem}).`),
  createElement("p", "", session.status && `Below is the status at ${formatTimeAndAge(session.receivedAt)}. `,
    "Any other node has the same page.", ...drawNodeLinks(session)));

/** @param {Session} session */
async function pollStatus(session) {
  while (session === currentSession) {
    let problem = "";
    try {
      const response = await fetch("v1/admin/status", { headers: { Authorization: `Bearer ${session.token}` }, signal: AbortSignal.timeout(timeoutMilliseconds) });
      if ([401, 403].includes(response.status) && session === currentSession) return signOut("This is not an admin token.");
      if (!response.ok) throw new Error(`status ${response.status}`);
      recordStatus(session, await response.json());
      if (session === currentSession) showStatus(session);
    } catch (error) {
      problem = /** @type {Error} */ (error).message;
    }
    if (session !== currentSession) return;
    freshness.textContent = problem ? "" : `reported by ${session.status?.reported_by} at ${new Date().toLocaleTimeString()}`;
    main.classList.toggle("stale", problem !== "");
    updateChildren(outage, [problem && drawOutage(session, problem)]);
    await new Promise((resolve) => setTimeout(resolve, pollMilliseconds));
  }
}

/** @param {string} text A token, or the header that carries it. */
function signIn(text) {
  const token = text.trim().replace(/^(authorization:\s*)?bearer\s+/i, "");
  if (!/^[!-~]+$/.test(token)) return signOut(token && "A token has only printable ASCII characters.");
  sessionStorage.setItem(tokenKey, token);
  [login.hidden, signOutButton.hidden] = [true, false];
  currentSession = { token, receivedAt: 0, histories: [], selectedNodes: {} };
  pollStatus(currentSession);
}

/** @param {string} message */
function signOut(message) {
  currentSession = undefined;
  sessionStorage.removeItem(tokenKey);
  for (const element of [main, outage, freshness]) element.replaceChildren();
  loginError.textContent = message;
  [login.hidden, signOutButton.hidden] = [false, true];
  tokenInput.focus();
}

// A wall display opens /status#token=TOKEN. A browser never sends the fragment.
function signInFromFragment() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  history.replaceState(null, "", location.pathname);
  signIn(token ?? sessionStorage.getItem(tokenKey) ?? "");
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(tokenInput.value);
  tokenInput.value = "";
});
main.addEventListener("change", ({ target }) => {
  if (!(currentSession && target instanceof HTMLInputElement)) return;
  currentSession.selectedNodes[target.name] = target.value;
  showStatus(currentSession);
});
signOutButton.addEventListener("click", () => signOut(""));
window.addEventListener("hashchange", signInFromFragment);
signInFromFragment();
