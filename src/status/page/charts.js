// The rate and the backlog over time.
import { createHtml, createSvg, createSwatch, getElement, getSiteColor, setText } from "./dom.js";
import { formatNumber, formatSize, formatTime } from "./format.js";

const MAX_BURST_LENGTH = 3;

// Returns the lowest of 1, 2 and 5 times a power of ten that is at least `minimum`.
function roundUpStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(minimum));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= minimum);
}

// After an outage, the results that waited are saved in a burst, which must not flatten the rest of the chart.
// A level that lasts longer than MAX_BURST_LENGTH samples is no burst.
export function getMaximumWithoutBursts(values) {
  const sorted = values.filter((value) => value > 0).sort((left, right) => left - right);
  const sustainedLevels = values.slice(MAX_BURST_LENGTH).map((_, index) => Math.min(...values.slice(index, index + MAX_BURST_LENGTH + 1)));
  return Math.min(sorted.at(-1), 2 * Math.max(sorted[Math.floor(0.6 * sorted.length)], ...sustainedLevels));
}

// Returns the first index and the end of each run of true values.
export function findRuns(flags) {
  const runs = [];
  flags.forEach((flag, index) => {
    if (flag && !flags[index - 1]) runs.push([index, index]);
    if (flag) runs.at(-1)[1] = index + 1;
  });
  return runs;
}

// Draws the sites' values of `key` as stacked areas. Samples are equidistant, so a stop of the job leaves no gap.
// Returns the highest total if the axis ends below it.
function renderChart(id, samples, names, { key, formatValue, getMaximum }) {
  const chart = getElement(id);
  const [left, right, top, bottom] = [58, chart.clientWidth - 2, 10, chart.clientHeight - 22];
  if (samples.length < 2) {
    chart.replaceChildren(createSvg("text", { x: left, y: bottom / 2 }, "No history has been recorded yet."));
    return null;
  }
  const levels = [samples.map(() => 0)];
  for (const name of names) {
    levels.push(levels.at(-1).map((base, index) => base + (samples[index].sites[name]?.[key] ?? 0)));
  }
  const maximum = getMaximum(levels.at(-1));
  const step = roundUpStep(maximum / 4);
  const stepCount = Math.ceil(maximum / step);
  const getX = (index) => left + ((right - left) * Math.min(Math.max(index, 0), samples.length - 1)) / (samples.length - 1);
  const getY = (value) => bottom - (bottom - top) * Math.min(value / (step * stepCount), 1);
  const shapes = [];

  const shadings = {
    cut: (sample) => Object.values(sample.sites).some((site) => site.is_unreachable),
    stall: (sample) => sample.is_stalled,
  };
  for (const [name, isShaded] of Object.entries(shadings)) {
    for (const [first, end] of findRuns(samples.map(isShaded))) {
      const x = getX(first - 0.5);
      shapes.push(createSvg("rect", { class: name, x, y: top, width: getX(end - 0.5) - x, height: bottom - top }));
    }
  }
  for (let index = 0; index <= stepCount; ++index) {
    const y = getY(index * step);
    shapes.push(
      createSvg("line", { class: "grid", x1: left, x2: right, y1: y, y2: y }),
      createSvg("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, formatValue(index * step)),
    );
  }
  const listPoints = (level) => level.map((value, index) => `${getX(index).toFixed(1)},${getY(value).toFixed(1)}`);
  names.forEach((name, index) => {
    const points = [...listPoints(levels[index + 1]), ...listPoints(levels[index]).reverse()].join(" ");
    shapes.push(createSvg("polygon", { class: "area", fill: getSiteColor(index), points }, createSvg("title", {}, name)));
  });
  const intervalCount = Math.min(Math.max(Math.floor((right - left) / 170), 1), samples.length - 1);
  for (let tick = 0; tick <= intervalCount; ++tick) {
    const index = Math.round((tick * (samples.length - 1)) / intervalCount);
    const anchor = tick === 0 ? "start" : tick === intervalCount ? "end" : "middle";
    const label = formatTime(samples[index].time, samples.at(-1).time - samples[0].time < 1800);
    shapes.push(createSvg("text", { x: getX(index), y: bottom + 17, "text-anchor": anchor }, label));
  }
  chart.replaceChildren(...shapes);
  const peak = Math.max(...levels.at(-1));
  return peak > step * stepCount ? peak : null;
}

export function renderCharts({ sites }, { samples }) {
  const names = sites.map((site) => site.name);
  const peak = renderChart("rate-chart", samples, names, {
    key: "rate",
    formatValue: formatNumber,
    getMaximum: (totals) => getMaximumWithoutBursts(totals) || 1,
  });
  setText("rate-note", `saved units per second, stacked${peak ? `; a burst of ${formatNumber(peak)} is cut off` : ""}`);
  renderChart("backlog-chart", samples, names, {
    key: "backlog_bytes",
    formatValue: formatSize,
    getMaximum: (totals) => Math.max(...totals, 1000),
  });
  const createEntry = (swatch, text) => createHtml("span", {}, swatch, text);
  getElement("legend").replaceChildren(
    ...names.map((name, index) => createEntry(createSwatch(index), name)),
    createEntry(createHtml("span", { class: "swatch cut" }), "site unreachable"),
    createEntry(createHtml("span", { class: "swatch stall" }), "stalled"),
  );
}
