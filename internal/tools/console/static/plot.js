// A line plot of the last five minutes.

import { createBlock, createCard, createSpan } from "./dom.js";
import { formatDecimal, formatTime } from "./format.js";

/** @import { CommitSample, Statistics } from "../types.js" */
/** @typedef {{ label: string, color: string, getValue: (sample: CommitSample) => number | undefined }} Series undefined is a gap */
/** @typedef {{ ticks: number[], getHeight: (value: number) => number }} Axis ticks descend at equal distances; heights are 0 to 1 */

const windowMs = 300_000;

/** @param {number[]} values @returns {Axis} */
export function createLinearAxis(values) {
  const largest = Math.max(1, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(largest));
  const maximum = magnitude * ([1, 2, 3, 4, 6, 8].find((multiple) => multiple * magnitude >= largest) ?? 10);
  return { ticks: [maximum, maximum / 2, 0], getHeight: (value) => value / maximum };
}

/** Keeps one slow sample from flattening the others. @param {number[]} values all positive @returns {Axis} */
export function createLogarithmicAxis(values) {
  const exponents = (values.length ? values : [1]).map(Math.log10);
  const lowest = Math.floor(Math.min(...exponents));
  const span = Math.max(Math.ceil(Math.max(...exponents)) - lowest, 2);
  const ticks = Array.from({ length: span + 1 }, (_, index) => 10 ** (lowest + span - index));
  return { ticks, getHeight: (value) => (Math.log10(value) - lowest) / span };
}

/** @param {string} tag @param {Record<string, string>} attributes */
function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

/** @param {([x: number, y: number] | undefined)[]} points in the unit square, with y pointing down */
function formatPath(points) {
  // "h0" makes a point between two gaps visible.
  return points.map((point, index) => (!point ? "" : points[index - 1] ? `L${point}` : `M${point}h0`)).join("");
}

export class Plot {
  /** @type {Statistics | undefined} */
  #statistics;
  /** The pointer's distance from the right edge, as a fraction of the width. @type {number | undefined} */
  #pointerOffset;
  #allSeries;
  #time = createSpan("");
  #legend = createBlock("legend");
  #valueAxis = createBlock("value-axis");
  #cursor = createBlock("cursor");
  #svg = createSvgElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", "aria-hidden": "true" });
  #unit;
  #createAxis;

  /** @param {string} title @param {string} unit @param {(values: number[]) => Axis} createAxis @param {Series[]} allSeries */
  constructor(title, unit, createAxis, allSeries) {
    this.#createAxis = createAxis;
    this.#allSeries = allSeries;
    this.#unit = unit;
    const area = createBlock("plot-area", this.#svg, this.#cursor);
    area.addEventListener("pointermove", (event) => {
      const bounds = area.getBoundingClientRect();
      this.#pointerOffset = (bounds.right - event.clientX) / bounds.width;
      this.#drawLegend();
    });
    area.addEventListener("pointerleave", () => {
      this.#pointerOffset = undefined;
      this.#drawLegend();
    });
    const timeAxis = createBlock("time-axis", ...["5 min", "4", "3", "2", "1", "now"].map((label) => createSpan("", label)));
    this.element = createCard(title, this.#time, this.#legend, createBlock("plot", this.#valueAxis, area, timeAxis));
    this.#drawLegend();
  }

  /** @param {Statistics} statistics */
  setStatistics(statistics) {
    this.#statistics = statistics;
    const samples = statistics.samples ?? [];
    const allValues = this.#allSeries.map((series) => samples.map(series.getValue));
    const { ticks, getHeight } = this.#createAxis(allValues.flat().filter((value) => value !== undefined));
    this.#valueAxis.replaceChildren(...ticks.map((value) => createSpan("", formatDecimal(value))));
    const step = statistics.sample_interval_ms / windowMs;
    const lines = allValues.map((values, seriesIndex) => {
      const d = formatPath(values.map((value, index) => (value === undefined ? undefined : [1 - (values.length - 1 - index) * step, 1 - getHeight(value)])));
      return createSvgElement("path", { d, class: this.#allSeries[seriesIndex].color });
    });
    const grid = createSvgElement("path", { d: ticks.map((tick) => `M0,${1 - getHeight(tick)}H1`).join(""), class: "grid" });
    this.#svg.replaceChildren(grid, ...lines.reverse());
    this.#drawLegend();
  }

  /** Shows the values of the sample under the pointer, or else of the newest one. */
  #drawLegend() {
    const { samples = [], sample_interval_ms: intervalMs = 1, end_time_ms: endTimeMs = 0 } = this.#statistics ?? {};
    const age = Math.round(((this.#pointerOffset ?? 0) * windowMs) / intervalMs);
    const sample = samples.at(-1 - age);
    this.#cursor.hidden = this.#pointerOffset === undefined;
    this.#cursor.style.right = `${(100 * age * intervalMs) / windowMs}%`;
    this.#time.textContent = sample && !this.#cursor.hidden ? formatTime(Number(endTimeMs) - age * intervalMs) : this.#unit;
    this.#legend.replaceChildren(
      ...this.#allSeries.map(({ label, color, getValue }) => {
        const value = sample && getValue(sample);
        return createBlock("", createSpan("value", value === undefined ? "–" : formatDecimal(value)), createSpan(`series ${color}`, label));
      }),
    );
  }
}
