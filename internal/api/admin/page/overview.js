// Draws the findings, the tables and the legend around the sites.

import { createElement } from "./dom.js";
import { formatBytes, formatCount, formatRepair, formatSeconds } from "./format.js";

const maxTableRows = 50;
const maxJobsPerSite = 5;
const legend = {
  "node healthy": "healthy node, stronger if busier", "node draining": "draining", "node suspect": "suspect, or with an unhealthy disk", "node down": "down",
  "member leader": "directory leader", "member follower": "follower", "member unreachable": "unreachable",
};

/** @param {string} label @param {Finding} finding */
const drawFinding = (label, finding) => createElement("div", `card finding ${finding.severity}`,
  createElement("h3", "", label), createElement("strong", "", finding.state), createElement("p", "muted", finding.detail));

/** @param {string} state */
const drawBadge = (state) => createElement("span", `badge ${state}`, state);

/** @param {number} done @param {number} total @param {string} text */
const drawProgress = (done, total, text) => createElement("span", "", createElement("progress", { value: String(total ? done / total : 1) }), text);

/**
 * @param {string} title
 * @param {string[]} columns
 * @param {Content[][]} rows The first two cells identify a row.
 */
function drawTable(title, columns, rows) {
  /** @param {string} tag @param {Content[]} cells */
  const drawRow = (tag, cells) => createElement("tr", { "data-key": cells.slice(0, 2).join(" ") }, ...cells.map((cell) => createElement(tag, "", cell)));
  return rows.length > 0 && createElement("section", { class: "card table", "data-key": title }, createElement("h2", "", title),
    createElement("table", "", drawRow("th", columns), ...rows.slice(0, maxTableRows).map((cells) => drawRow("td", cells))),
    rows.length > maxTableRows && createElement("p", "muted", `and ${formatCount(rows.length - maxTableRows)} more`));
}

/** @param {Status} status @param {HTMLElement[]} siteCards */
export function drawOverview({ summary, sites }, siteCards) {
  const operationRows = sites.flatMap((site) => (site.operations ?? []).map(({ name, state, age_seconds: age, done, total, unit, problem }) => [
    site.name, name, drawBadge(state), `${formatSeconds(age)} ago`, drawProgress(done, total, `${formatCount(done)} of ${formatCount(total)} ${unit}`), problem,
  ]));
  const unhealthyRows = [...(summary.dead_racks ?? []), ...summary.unhealthy, ...summary.warnings].map((part) => [
    part.site, `${part.name} ${part.disk ?? ""}`.trim(), drawBadge(part.health),
    part.health_age_seconds && formatSeconds(part.health_age_seconds), formatRepair(part), part.evidence,
  ]);
  const jobRows = sites.flatMap((site) => (site.jobs.oldest ?? []).slice(0, maxJobsPerSite).map((job) => [
    site.name, job.volume, job.purpose, formatSeconds(job.age_seconds), drawProgress(job.done_bytes, Math.max(job.total_bytes, 1), formatBytes(job.total_bytes)),
  ]));
  return [
    createElement("section", "findings", drawFinding("Uploads", summary.uploads), drawFinding("Data", summary.data),
      drawFinding("Link", summary.link), drawFinding("Processes", summary.processes)),
    createElement("div", "sites", ...siteCards),
    createElement("p", "legend muted", ...Object.entries(legend).map(([className, text]) => createElement("span", "", createElement("span", className), text))),
    drawTable("Operations", ["Site", "Name", "State", "Started", "Done", "Problem"], operationRows),
    drawTable("Unhealthy racks, nodes, disks and members", ["Site", "Name", "State", "For", "Repair", "Evidence"], unhealthyRows),
    drawTable("Oldest jobs", ["Site", "Volume", "Purpose", "For", "Progress"], jobRows),
  ];
}
