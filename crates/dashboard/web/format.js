/** Numbers and times as text. A missing value is a dash. */

const MISSING = "–";
const INTEGER = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const THREE_DIGITS = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
/** @type {[number, string][]} */
const DURATION_UNITS = [
  [86_400e6, "d"],
  [3600e6, "h"],
  [60e6, "min"],
  [1e6, "s"],
  [1e3, "ms"],
];

/** @param {number | null | undefined} count */
export function formatCount(count) {
  // The sum of no rates is a negative zero.
  return typeof count === "number" ? INTEGER.format(Math.abs(count)) : MISSING;
}

/** @param {number} count */
export function formatCompactCount(count) {
  return COMPACT.format(count);
}

/** @param {number | null | undefined} durationUs */
export function formatDuration(durationUs) {
  if (typeof durationUs !== "number") return MISSING;
  const [unitUs, unit] = DURATION_UNITS.find(([unitUs]) => durationUs >= unitUs) ?? [1, "µs"];
  return `${THREE_DIGITS.format(durationUs / unitUs)} ${unit}`;
}

/**
 * @param {number | null} value
 * @param {number} unitSize
 * @param {string} suffix
 */
export function formatQuantity(value, unitSize, suffix) {
  return value === null ? MISSING : formatCount(value / unitSize) + suffix;
}

/** @param {number} fraction */
export function formatPercentage(fraction) {
  return Number.isFinite(fraction) ? `${THREE_DIGITS.format(100 * fraction)}%` : MISSING;
}

/** @param {number} unixTimeUs */
export function formatTime(unixTimeUs) {
  return new Date(unixTimeUs / 1000).toLocaleTimeString("en-GB");
}

/** @param {number} unixTimeUs */
export function formatDateTime(unixTimeUs) {
  return new Date(unixTimeUs / 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
}
