/** @param {number} count */
export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** @param {number} time Milliseconds since the epoch. */
export const formatTimeAndAge = (time) => `${new Date(time).toLocaleTimeString()}, ${formatSeconds((Date.now() - time) / 1000)} ago`;

/** @param {number} seconds */
export function formatSeconds(seconds) {
  if (seconds < 1) return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds >= 172800) return `${Math.round(seconds / 86400)} days`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 5);
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/** @param {number} bitsPerSecond */
export const formatBitRate = (bitsPerSecond) =>
  bitsPerSecond < 1e9 ? `${Math.round(bitsPerSecond / 1e6)} Mbit/s` : `${(bitsPerSecond / 1e9).toFixed(1)} Gbit/s`;

/** @param {Counts | null} counts */
export function formatCounts(counts) {
  const parts = Object.entries(counts ?? {}).filter(([, count]) => count > 0);
  return parts.map(([name, count]) => `${formatCount(count)} ${name}`).join(", ") || "none";
}

/** @param {Verdict} verdict */
export function formatRepair({ repair_due: isDue, repair_done: isDone, repair_delay_seconds: delay }) {
  if (isDone) return "repair has ended";
  if (!delay) return isDue ? "repair has started" : "";
  return `repair starts at ${new Date(Date.now() + delay * 1000).toLocaleTimeString([], { timeStyle: "short" })}, in ${formatSeconds(delay)}`;
}
