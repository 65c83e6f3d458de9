/** A line chart over time, with the periods of upgrades marked. */

/** @import { Overview, Sample, Upgrade } from "./types.js" */
/** @typedef {{ title: string, className: string, key: Exclude<keyof Sample, "is_partial"> }} Series */
/** @typedef {(value: number) => number} Scale */
/** @typedef {{ ticks: number[], getFraction: Scale, formatValue: (value: number) => string }} Axis */

import { createBlock, createSpan } from "./dom.js";
import { formatCompactCount, formatDuration, formatTime } from "./format.js";

const MIN_WIDTH = 500;
const MAX_WIDTH = 860;
const MARGIN = { top: 10, right: 8, bottom: 24, left: 56 };
const MIN_SPAN_US = 30e6;
const TIME_STEPS_US = [5e6, 10e6, 15e6, 30e6, 60e6, 120e6, 300e6];
const MAX_TIME_TICK_COUNT = 8;
const MAX_VALUE_STEP_COUNT = 4;
/** Between two connected samples. A sample waits two intervals for a node that does not answer. */
const MAX_INTERVAL_COUNT = 3;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * The ticks are multiples of 1, 2 or 5 times a power of ten.
 * @param {number[]} rates
 * @returns {Axis}
 */
export function createRateAxis(rates) {
  const maxRate = Math.max(MAX_VALUE_STEP_COUNT, ...rates);
  const minStep = maxRate / MAX_VALUE_STEP_COUNT;
  const power = 10 ** Math.floor(Math.log10(minStep));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= minStep) ?? 10);
  const stepCount = Math.ceil(maxRate / step);
  return {
    ticks: Array.from({ length: stepCount + 1 }, (_, index) => index * step),
    getFraction: (rate) => rate / (stepCount * step),
    formatValue: formatCompactCount,
  };
}

/**
 * Logarithmic, so that one slow second does not flatten the rest of the plot.
 * @param {number[]} latenciesUs
 * @returns {Axis}
 */
export function createLatencyAxis(latenciesUs) {
  const exponents = latenciesUs.map(Math.log10);
  const [min, max] = [Math.floor(Math.min(3, ...exponents)), Math.ceil(Math.max(5, ...exponents))];
  return {
    ticks: Array.from({ length: max - min + 1 }, (_, index) => 10 ** (min + index)),
    getFraction: (latencyUs) => (Math.log10(latencyUs) - min) / (max - min),
    formatValue: formatDuration,
  };
}

/**
 * @param {number} start
 * @param {number} end
 */
function listTimeTicks(start, end) {
  const step = TIME_STEPS_US.find((step) => (end - start) / step <= MAX_TIME_TICK_COUNT) ?? end - start;
  const first = Math.ceil(start / step) * step;
  return Array.from({ length: Math.floor((end - first) / step) + 1 }, (_, index) => first + index * step);
}

/**
 * A sample without a value interrupts the line, and so does a period without samples.
 * @param {Overview} overview
 * @param {Series} series
 * @param {Scale} getX
 * @param {Scale} getY
 */
function drawSeries({ samples, interval_ms }, { key, className }, getX, getY) {
  const segments = samples.map((sample, index) => {
    const value = sample[key];
    if (value === null) return "";
    const point = `${getX(sample.unix_time_us).toFixed(1)} ${getY(value).toFixed(1)}`;
    const previous = samples[index - 1];
    const isContinuous =
      previous &&
      previous[key] !== null &&
      sample.unix_time_us - previous.unix_time_us <= MAX_INTERVAL_COUNT * interval_ms * 1000;
    return isContinuous ? `L${point}` : `M${point}h0.1`;
  });
  return createShape("path", { class: `series ${className}`, d: segments.join("") });
}

/**
 * A long upgrade is a band, and a quick one is a tick on the time axis.
 * @param {Upgrade} upgrade
 * @param {Scale} getX
 * @param {number} bottom
 */
function drawUpgrade({ record, last_active_unix_us, name, component }, getX, bottom) {
  const right = getX(last_active_unix_us ?? record.unix_time_us);
  if (right < MARGIN.left) return [];
  const x = Math.max(MARGIN.left, getX(record.unix_time_us));
  const [className, y] = last_active_unix_us === null ? ["upgrade-tick", bottom - 6] : ["upgrade-band", MARGIN.top];
  const attributes = { class: className, x, y, width: Math.max(2, right - x), height: bottom - y };
  return [createShape("rect", attributes, createShape("title", {}, `Upgrade of ${name ?? component}`))];
}

/**
 * @param {Overview} overview
 * @param {Series[]} seriesList
 * @param {(values: number[]) => Axis} createAxis
 * @param {number} height
 */
export function createChart(overview, seriesList, createAxis, height) {
  const { samples, upgrades, unix_time_us: end } = overview;
  const start = Math.min(samples[0]?.unix_time_us ?? end, end - MIN_SPAN_US);
  const values = samples.flatMap((sample) => seriesList.flatMap(({ key }) => sample[key] ?? []));
  const axis = createAxis(values);
  const width = Math.min(MAX_WIDTH, Math.max(MIN_WIDTH, innerWidth));
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  /** @type {Scale} */
  const getX = (time) => MARGIN.left + ((time - start) / (end - start)) * (right - MARGIN.left);
  /** @type {Scale} */
  const getY = (value) => bottom - axis.getFraction(value) * (bottom - MARGIN.top);

  const valueAxis = axis.ticks.flatMap((value) => [
    createShape("line", { x1: MARGIN.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: MARGIN.left - 8, y: getY(value) + 4, "text-anchor": "end" }, axis.formatValue(value)),
  ]);
  const timeAxis = listTimeTicks(start, end).map((time) =>
    createShape("text", { x: getX(time), y: height - 5, "text-anchor": "middle" }, formatTime(time)),
  );
  const marks = upgrades.flatMap((upgrade) => drawUpgrade(upgrade, getX, bottom));
  const lines = seriesList.map((series) => drawSeries(overview, series, getX, getY));
  const legend = seriesList.map(({ title, className }) => createSpan(className, title));
  return createBlock(
    "chart",
    createBlock("legend", ...legend, createSpan("upgrade-key", "upgrade")),
    createShape(
      "svg",
      { viewBox: `0 0 ${width} ${height}`, role: "img" },
      ...valueAxis,
      ...timeAxis,
      ...marks,
      ...lines,
    ),
  );
}
