// Draws the card of one site.

import { createElement } from "./dom.js";
import { formatBitRate, formatBytes, formatCount, formatCounts, formatRepair, formatSeconds, formatTimeAndAge } from "./format.js";

const nameOrder = new Intl.Collator("en", { numeric: true });

/** @param {number[]} samples */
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

/** @param {SiteHistory} history */
function drawTraffic({ site, traffic }) {
  /** @type {(label: string, rateKey: keyof Traffic, p99?: number) => HTMLElement} */
  const drawFigure = (label, rateKey, p99) => createElement("div", "",
    createElement("h3", "", label), createElement("strong", "", `${formatCount(site.traffic[rateKey])}/s`),
    drawSparkline(traffic.map((sample) => sample[rateKey])), p99 && createElement("p", "muted", `p99 ${formatSeconds(p99)}`));
  return createElement("div", "figures",
    drawFigure("Reads", "reads_per_second", site.traffic.read_p99_seconds), drawFigure("Uploads", "uploads_per_second", site.traffic.upload_p99_seconds),
    drawFigure("Deletes", "deletes_per_second"), drawFigure("Errors", "errors_per_second"));
}

/** @param {StoreNode} node */
const getRate = (node) => node.traffic.reads_per_second + node.traffic.uploads_per_second;

/** @param {StoreNode} node */
const listUnhealthyDisks = (node) => (node.disks ?? []).filter((disk) => disk.health !== "healthy");

/** @param {StoreNode} node */
const describeNode = (node) => [
  `${node.name}${node.rack ? ` in rack ${node.rack}` : ""}: ${node.health}${node.draining ? ", draining" : ""}`,
  node.health !== "healthy" && node.evidence, formatRepair(node),
  ...listUnhealthyDisks(node).map((disk) => `${disk.path || disk.id}: ${disk.health}`),
  `${formatCount(getRate(node))} requests/s, ${formatCount(node.copy_count)} shards, ${formatBytes(node.free_bytes)} free`,
].filter(Boolean).join("; ");

/**
 * The nodes are radio buttons, so that the grid is one tab stop in which the arrow keys move.
 * @param {Site} site
 */
function drawNodes({ name, nodes }) {
  const peakRate = Math.max(...nodes.map(getRate), 1);
  const cells = nodes.toSorted((left, right) => nameOrder.compare(left.name, right.name)).map((node) => {
    const health = node.health === "healthy" && listUnhealthyDisks(node).length > 0 ? "suspect" : node.health;
    const state = node.draining && health === "healthy" ? "draining" : health;
    const cell = createElement("input", { class: `node ${state}`, type: "radio", name, value: node.name, "data-key": node.name, title: describeNode(node) });
    cell.style.setProperty("--load", (getRate(node) / peakRate).toFixed(2));
    return cell;
  });
  const grid = createElement("div", { class: "nodes", role: "radiogroup", "aria-label": `Nodes of site ${name}` }, ...cells);
  grid.style.setProperty("--cell", `${Math.max(9, Math.min(28, Math.floor(270 / Math.sqrt(nodes.length))))}px`);
  return grid;
}

/** @param {Resync} resync */
function describeResync(resync) {
  const { remaining_seconds: seconds, days_until_full: days, lacking_bytes: lackingBytes } = resync;
  return {
    Resync: `${resync.state}: ${formatBitRate(resync.bits_per_second)} of ${formatBitRate(resync.budget_bits_per_second)}` +
      (seconds === undefined ? "" : `, ends in ${formatSeconds(seconds)}`),
    "In one site only": `${resync.counting ? "at least " : ""}${formatBytes(resync.single_site_bytes)}; by age: ` +
      resync.single_site_bytes_by_age.map(({ age, bytes }) => `${age} ${formatBytes(bytes)}`).join(", "),
    ...(lackingBytes > 0 && { "Capacity to add": `${formatBytes(lackingBytes)}; ${formatBytes(resync.reserve_bytes)} is left to uploads` }),
    ...(days !== undefined && { "Full in": `${days.toFixed(1)} days` }),
  };
}

/** @param {Site} site */
function drawFacts(site) {
  const { volumes, link, jobs } = site;
  /** @type {Counts} */
  const nodeCounts = {};
  for (const node of site.nodes) nodeCounts[node.health] = (nodeCounts[node.health] ?? 0) + 1;
  const facts = {
    Nodes: formatCounts({ ...nodeCounts, draining: site.nodes.filter((node) => node.draining).length }),
    Space: `${site.used_share === undefined ? "" : `${Math.round(100 * site.used_share)}% full, `}${formatBytes(site.stored_bytes)} sealed, ${formatBytes(site.free_bytes)} free`,
    Volumes: formatCounts({ open: volumes.unsealed, replicated: volumes.replicated, striped: volumes.striped, "of them wide": volumes.wide }),
    "Lacking copies": formatCounts({ unreadable: volumes.unreadable, "at risk": volumes.at_risk, degraded: volumes.degraded }),
    ...(site.resync && describeResync(site.resync)),
    Jobs: formatCounts(jobs.running),
    Backlog: formatCounts(jobs.backlog),
    "Needs space": formatCounts(jobs.waiting_for_space),
    Link: `${link.up ? `round trip ${formatSeconds(link.round_trip_seconds)}` : `silent for ${formatSeconds(link.silence_seconds)}`}, ` +
      `${formatCount(link.unconfirmed_records)} records unconfirmed`,
    ...(jobs.last_failure && { "Last job failure": jobs.last_failure }),
  };
  return createElement("dl", "", ...Object.entries(facts).flatMap(([label, text]) => [createElement("dt", "", label), createElement("dd", "", text)]));
}

/**
 * @param {Site} site
 * @param {SiteHistory | undefined} history
 * @param {string | undefined} selectedName
 */
export function drawSite(site, history, selectedName) {
  const members = site.directory.members ?? [];
  const isSilent = members.every((member) => member.state === "unreachable");
  const memberDots = members.map(({ name, state }) =>
    createElement("span", { class: `member ${isSilent ? "unknown" : state}`, role: "img", title: `${name}: ${state}` }));
  const lastState = history ? `Below is its state at ${formatTimeAndAge(history.receivedAt)}.` : "Its own nodes have the same page.";
  const selected = history?.site.nodes.find((node) => node.name === selectedName);
  return createElement("section", "card site",
    createElement("div", "heading",
      createElement("h2", "", `Site ${site.name}`), createElement("div", "members", createElement("span", "muted", "directory"), ...memberDots)),
    site.error && createElement("p", isSilent ? "" : "problem", createElement("span", "badge unknown", "unknown"), ` ${site.error}. ${lastState}`),
    history && createElement("div", site.error ? "site-state stale" : "site-state",
      drawTraffic(history), drawNodes(history.site), selected && createElement("p", "selected-node", describeNode(selected)), drawFacts(history.site)));
}
