// Draws GET /v1/admin/status. Every string from the server enters the document as a text node or an attribute.

const pollMilliseconds = 2000;
const timeoutMilliseconds = 6000;
const historyLength = 60;
const maxTableRows = 50;
const tokenKey = "haystore-admin-token";
const nameOrder = new Intl.Collator("en", { numeric: true });

const [freshness, login, loginError, main] = ["freshness", "login", "login-error", "status"].map((id) => document.getElementById(id));
// The latest Traffic records of each site, oldest first.
const trafficHistory = [[], []];

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter(Boolean));
  return element;
}

const formatCount = (count) => Math.round(count).toLocaleString("en-US");

function formatSeconds(seconds) {
  if (seconds < 1) return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 5);
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

function formatCounts(counts) {
  const parts = Object.entries(counts ?? {}).filter(([, count]) => count > 0);
  return parts.map(([name, count]) => `${formatCount(count)} ${name}`).join(", ") || "none";
}

function drawFinding(label, finding) {
  return createElement("div", `card finding ${finding.severity}`,
    createElement("h3", "", label), createElement("strong", "", finding.state), createElement("p", "muted", finding.detail));
}

function drawSparkline(samples) {
  const values = [samples[0], ...samples]; // one sample makes a line too
  const namespace = "http://www.w3.org/2000/svg";
  const chart = document.createElementNS(namespace, "svg");
  chart.setAttribute("viewBox", `0 0 ${values.length - 1} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  const peak = Math.max(...values, 1) * 1.1;
  const line = values.map((value, index) => `${index},${1 - value / peak}`).join(" ");
  for (const [tag, points] of [["polygon", `0,1 ${line} ${values.length - 1},1`], ["polyline", line]]) {
    chart.appendChild(document.createElementNS(namespace, tag)).setAttribute("points", points);
  }
  return chart;
}

function drawTraffic(history) {
  const latest = history.at(-1);
  const drawFigure = (label, rateKey, latencyKey) => createElement("div", "",
    createElement("h3", "", label), createElement("strong", "", `${formatCount(latest[rateKey])}/s`),
    drawSparkline(history.map((traffic) => traffic[rateKey])),
    latest[latencyKey] && createElement("p", "muted", `p99 ${formatSeconds(latest[latencyKey])}`));
  return createElement("div", "figures",
    drawFigure("Reads", "reads_per_second", "read_p99_seconds"), drawFigure("Uploads", "uploads_per_second", "upload_p99_seconds"),
    drawFigure("Deletes", "deletes_per_second"), drawFigure("Errors", "errors_per_second"));
}

// A healthy node has a stronger colour the more requests it serves. One with an unhealthy disk looks suspect.
function drawNodes(nodes) {
  const getRate = (node) => node.traffic.reads_per_second + node.traffic.uploads_per_second;
  const peakRate = Math.max(...nodes.map(getRate), 1);
  const grid = createElement("div", "nodes", ...nodes.toSorted((left, right) => nameOrder.compare(left.name, right.name)).map((node) => {
    const unhealthyDisks = (node.disks ?? []).filter((disk) => disk.health !== "healthy");
    const health = node.health === "healthy" && unhealthyDisks.length > 0 ? "suspect" : node.health;
    const cell = createElement("div", `node ${node.draining && health === "healthy" ? "draining" : health}`);
    cell.style.setProperty("--load", getRate(node) / peakRate);
    cell.title = [
      `${node.name}: ${node.health}${node.draining ? ", draining" : ""}`, node.health !== "healthy" && node.evidence,
      ...unhealthyDisks.map((disk) => `${disk.path || disk.id}: ${disk.health}`),
      `${formatCount(getRate(node))} requests/s, ${formatCount(node.copy_count)} copies, ${formatBytes(node.free_bytes)} free`,
    ].filter(Boolean).join("\n");
    return cell;
  }));
  grid.style.setProperty("--cell", `${Math.max(9, Math.min(28, Math.floor(270 / Math.sqrt(nodes.length))))}px`);
  return grid;
}

function drawFacts(site) {
  const { volumes, link, jobs } = site;
  const nodeCounts = {};
  for (const node of site.nodes) nodeCounts[node.health] = (nodeCounts[node.health] ?? 0) + 1;
  const facts = {
    Nodes: formatCounts({ ...nodeCounts, draining: site.nodes.filter((node) => node.draining).length }),
    Space: `${formatBytes(site.stored_bytes)} sealed, ${formatBytes(site.free_bytes)} free`,
    Volumes: formatCounts({ open: volumes.unsealed, replicated: volumes.replicated, striped: volumes.striped }),
    "Lacking copies": formatCounts({ unreadable: volumes.unreadable, "at risk": volumes.at_risk, degraded: volumes.degraded }),
    Jobs: formatCounts(jobs.running),
    Backlog: formatCounts(jobs.backlog),
    Link: `${link.up ? `round trip ${formatSeconds(link.round_trip_seconds)}` : `silent for ${formatSeconds(link.silence_seconds)}`}, ` +
      `${formatCount(link.unconfirmed_records)} records unconfirmed`,
    ...(jobs.last_failure && { "Last job failure": jobs.last_failure }),
  };
  return createElement("dl", "", ...Object.entries(facts).flatMap(([label, text]) => [createElement("dt", "", label), createElement("dd", "", text)]));
}

function drawSite(site, index) {
  const members = (site.directory.members ?? []).map((member) =>
    Object.assign(createElement("span", `member ${member.state}`), { title: `${member.name}: ${member.state}` }));
  const heading = createElement("div", "heading",
    createElement("h2", "", `Site ${site.name}`), createElement("div", "members", createElement("span", "muted", "directory"), ...members));
  const content = site.error ? [createElement("p", "problem", site.error)] : [drawTraffic(trafficHistory[index]), drawNodes(site.nodes), drawFacts(site)];
  return createElement("section", "card site", heading, ...content);
}

function drawTable(title, columns, rows) {
  if (rows.length === 0) return "";
  const drawRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", ...[cell].flat())));
  return createElement("section", "card table", createElement("h2", "", title),
    createElement("table", "", drawRow("th", columns), ...rows.slice(0, maxTableRows).map((cells) => drawRow("td", cells))),
    rows.length > maxTableRows && createElement("p", "muted", `and ${formatCount(rows.length - maxTableRows)} more`));
}

function drawStatus({ summary, sites }) {
  sites.forEach((site, index) => { trafficHistory[index] = [...trafficHistory[index], site.traffic].slice(-historyLength); });
  const unhealthyRows = [...summary.unhealthy, ...summary.warnings].map((part) => [
    part.site, `${part.name} ${part.disk ?? ""}`, createElement("span", `badge ${part.health}`, part.health),
    part.health_age_seconds && formatSeconds(part.health_age_seconds), part.evidence,
  ]);
  const jobRows = sites.flatMap((site) => (site.jobs.oldest ?? []).slice(0, 5).map((job) => [
    site.name, job.purpose, job.volume, formatSeconds(job.age_seconds),
    [Object.assign(createElement("progress"), { value: job.done_bytes / Math.max(job.total_bytes, 1) }), formatBytes(job.total_bytes)],
  ]));
  main.replaceChildren(
    createElement("section", "findings", drawFinding("Uploads", summary.uploads), drawFinding("Data", summary.data),
      drawFinding("Link", summary.link), drawFinding("Processes", summary.processes)),
    createElement("div", "sites", ...sites.map(drawSite)),
    drawTable("Unhealthy nodes, disks and members", ["Site", "Name", "State", "For", "Evidence"], unhealthyRows),
    drawTable("Oldest jobs", ["Site", "Purpose", "Volume", "For", "Progress"], jobRows));
}

function showLogin(message) {
  sessionStorage.removeItem(tokenKey);
  main.replaceChildren();
  freshness.textContent = "";
  loginError.textContent = message;
  login.hidden = false;
  login.elements.token.focus();
}

// An old status stays on the screen in grey, so that it is not taken for the present.
function showFreshness(text, isStale) {
  freshness.textContent = text;
  freshness.classList.toggle("critical", isStale);
  main.classList.toggle("stale", isStale);
}

async function pollStatus() {
  const token = sessionStorage.getItem(tokenKey);
  if (!token) return showLogin("");
  if (!/^[!-~]+$/.test(token)) return showLogin("A token has only printable ASCII characters.");
  login.hidden = true;
  try {
    const response = await fetch("v1/admin/status", { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(timeoutMilliseconds) });
    if (response.status === 401 || response.status === 403) return showLogin("This is not an admin token.");
    if (!response.ok) throw new Error(`status ${response.status}`);
    const status = await response.json();
    drawStatus(status);
    showFreshness(`reported by ${status.reported_by} at ${new Date().toLocaleTimeString()}`, false);
  } catch (error) {
    showFreshness(`This node does not answer (${error.message}). Any other node has the same page.`, true);
  }
  setTimeout(pollStatus, pollMilliseconds);
}

login.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(tokenKey, login.elements.token.value.trim());
  login.reset();
  pollStatus();
});

// A wall display opens /status#token=TOKEN. A browser never sends the fragment.
if (location.hash.startsWith("#token=")) {
  sessionStorage.setItem(tokenKey, decodeURIComponent(location.hash.slice("#token=".length)));
  history.replaceState(null, "", location.pathname);
}
pollStatus();
