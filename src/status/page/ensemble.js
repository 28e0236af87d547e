// The section with a plot of the results so far: its requests, its controls, and zooming.

import { createHtml, fetchJson, getElement, setText } from "./dom.js";
import { formatQuantity } from "./format.js";
import { MAX_LABEL_WIDTH, formatValue } from "./plot_frame.js";
import { MAP_HEIGHT, drawBands, drawHistogram, drawMap } from "./plots.js";

const REFRESH_INTERVAL_MS = 5000;
const MIN_DRAG_PIXELS = 6;
const HINT = "Point at the plot to read values, and drag to zoom.";

const section = getElement("ensemble");
const [fieldInput, mapInput, layerInput, thresholdInput, missingInput] = section.querySelectorAll("select, input");
const canvas = section.querySelector("canvas");
const caption = section.querySelector("figcaption");
const selection = getElement("ensemble-selection");
let requestCount = 0;
let zoom = {};
let timer, shownPlot, drawing, drawnWidth, dragStart;

function describeSubject({ exceedance, threshold, percentiles, edges, counts, range, units, columns, member_count: memberCount, counted_skipped_count: skippedCount }) {
  const unitText = units ? ` ${units}` : "";
  if (percentiles) {
    const resolution = Math.min(edges[1] - edges[0], percentiles[4] - percentiles[0] || Infinity) / 100;
    const format = (value) => (value === null ? "not finite" : formatValue(value, Math.min(Math.abs(resolution), Math.abs(value) / 100 || 1)));
    const omittedCount = counts.reduce((remainder, count) => remainder - count, memberCount + skippedCount);
    const omitted = `${formatQuantity(omittedCount, "value")} ${omittedCount === 1 ? "is" : "are"} missing, not finite or beyond the axis`;
    const note = omittedCount > 0 ? `; ${omitted}, and the range is ${range.map(format).join(" to ")}` : "";
    return `Distribution: median ${format(percentiles[2])}${unitText}, 5–95% from ${format(percentiles[0])} to ${format(percentiles[4])}${note}`;
  }
  const subject = exceedance ? `Share of members above ${threshold}${unitText}` : "Median, 25–75% and 5–95% bands";
  const size = exceedance ? `${columns.stride} × ${columns.stride}` : columns.stride;
  return columns.stride > 1 ? `${subject}; each point has the extremes of ${size} elements` : subject;
}

function describePlot(plot) {
  const count = (value) => value.toLocaleString("en-US");
  if (plot.label) {
    const size = plot.columns.stride > 1 ? `; each point has the maximum of ${plot.columns.stride} × ${plot.columns.stride} elements` : "";
    const failures = `${formatQuantity(plot.omitted_count, "member")} ${plot.omitted_count === 1 ? "has" : "have"} failed or ${plot.omitted_count === 1 ? "is" : "are"} blocked`;
    const failureNote = plot.allows_failures ? ` ${failures}; those that the map leaves out may be the extreme ones.` : ` ${failures}, so the summary is not written.`;
    const note = (plot.omitted_count > 0 ? failureNote : "") + (plot.is_final ? "" : " The map is not final: skipped and short members may be over-represented.");
    return `${plot.label}${size}. From ${count(plot.member_count)} of ${formatQuantity(plot.saved_count, "result")}.${note}`;
  }
  const sample = plot.member_count < plot.saved_count ? `a random sample of ${count(plot.member_count)} of ` : "";
  const bias = plot.ended_count < plot.unit_count
    ? " The others may differ: long members may be over-represented or still missing."
    : "";
  const skipped = plot.skipped_count > 0 ? ` Skipped rows (${count(plot.skipped_count)}) ${plot.counted_skipped_count > 0 ? "count as 0" : "are left out"}.` : "";
  return `${describeSubject(plot)}. From ${sample}${count(plot.saved_count)} saved of ${formatQuantity(plot.unit_count, "member")}.${skipped}${bias}`;
}

function renderPlot({ fields, plot, field = plot?.field, refusal }) {
  section.hidden = fields.length === 0;
  if ([...fieldInput.options].map((option) => option.value).join() !== fields.join()) {
    fieldInput.replaceChildren(...fields.map((name) => new Option(name, name, false, name === field)));
  }
  for (const element of section.querySelectorAll(".plot, #ensemble-legend, output")) element.hidden = !plot;
  missingInput.parentElement.hidden = Boolean(field?.startsWith("summary "));
  mapInput.parentElement.hidden = !plot?.maps;
  if (!plot) {
    shownPlot = drawing = undefined;
    thresholdInput.parentElement.hidden = layerInput.parentElement.hidden = true;
    caption.textContent = refusal ? `No plot: ${refusal}.` : "No saved member has a value.";
    return;
  }
  thresholdInput.parentElement.hidden = !plot.exceedance || Boolean(plot.label);
  const maps = plot.maps ?? [];
  if ([...mapInput.options].map((option) => option.text + option.value).join() !== maps.map((map) => map.label + map.first_layer).join()) {
    mapInput.replaceChildren(...maps.map((map) => new Option(map.label, map.first_layer)));
  }
  if (plot.maps) mapInput.selectedIndex = plot.map_index;
  layerInput.parentElement.hidden = plot.layer_count === Math.max(maps.length, 1);
  layerInput.max = plot.layer_count - 1;
  canvas.ariaLabel = caption.textContent = describePlot(plot);
  shownPlot = plot;
  drawPlot();
}

// The page may still be hidden when the first plot arrives.
function drawPlot() {
  drawnWidth = canvas.parentElement.clientWidth;
  if (!shownPlot || drawnWidth === 0) return;
  drawing = (shownPlot.exceedance ? drawMap : shownPlot.counts ? drawHistogram : drawBands)(canvas, shownPlot);
  const createEntry = ([name, background, opacity]) => {
    const swatch = createHtml("span", { class: "swatch" });
    Object.assign(swatch.style, { background, opacity });
    return createHtml("span", {}, swatch, name);
  };
  getElement("ensemble-legend").replaceChildren(...drawing.legend.map(createEntry));
}

async function refreshPlot() {
  clearTimeout(timer);
  const requestIndex = ++requestCount;
  const startTime = performance.now();
  const width = section.querySelector("figure").clientWidth || document.body.clientWidth - 80;
  const pixelCounts = { x_pixels: Math.max(width - MAX_LABEL_WIDTH, 1), y_pixels: MAP_HEIGHT };
  const query = { field: fieldInput.value, layer: layerInput.value || 0, threshold: thresholdInput.value || 0, missing_as: missingInput.value, ...pixelCounts, ...zoom };
  try {
    const reply = await fetchJson(`ensemble.json?${new URLSearchParams(query)}`);
    if (requestIndex === requestCount) renderPlot(reply);
  } catch (error) {
    caption.textContent = `The plot is not current: ${error.message}`;
  }
  // The server shares the master's host, so it spends at most a tenth of the time on this plot.
  if (requestIndex === requestCount) timer = setTimeout(refreshPlot, Math.max(REFRESH_INTERVAL_MS, 10 * (performance.now() - startTime)));
}

function setZoom(newZoom) {
  zoom = newZoom;
  getElement("ensemble-reset").hidden = Object.keys(zoom).length === 0;
  refreshPlot();
}

// Returns the left, top, right and bottom pixels of the dragged area.
function getDraggedArea({ offsetX, offsetY }) {
  const [firstY, secondY] = shownPlot.exceedance ? [dragStart[1], offsetY] : [drawing.frame.top, drawing.frame.bottom];
  return [Math.min(dragStart[0], offsetX), Math.min(firstY, secondY), Math.max(dragStart[0], offsetX), Math.max(firstY, secondY)];
}

function trackPointer(event) {
  if (!drawing) return;
  setText("ensemble-readout", drawing.describePoint(...drawing.frame.findValues(event.offsetX, event.offsetY)));
  selection.hidden = !dragStart;
  if (!dragStart) return;
  const [left, top, right, bottom] = getDraggedArea(event);
  Object.assign(selection.style, { left: `${left}px`, top: `${top}px`, width: `${right - left}px`, height: `${bottom - top}px` });
}

function endDrag(event) {
  const [left, top, right, bottom] = dragStart && event.type === "pointerup" ? getDraggedArea(event) : [0, 0, 0, 0];
  dragStart = null;
  selection.hidden = true;
  if (right - left < MIN_DRAG_PIXELS) return;
  const offset = shownPlot.counts ? 0 : 0.5;
  const [[xBegin, yBegin], [xEnd, yEnd]] = [[left, top], [right, bottom]].map((pixel) => drawing.frame.findValues(...pixel).map((value) => value + offset));
  const makeWindow = (name, ...bounds) => ({ [`${name}_begin`]: Math.min(...bounds), [`${name}_end`]: Math.max(...bounds) });
  setZoom({ ...makeWindow("x", xBegin, xEnd), ...(shownPlot.exceedance && makeWindow("y", yBegin, yEnd)) });
}

canvas.addEventListener("pointerdown", (event) => {
  dragStart = drawing && [event.offsetX, event.offsetY];
  canvas.setPointerCapture(event.pointerId);
  trackPointer(event);
});
canvas.addEventListener("pointermove", trackPointer);
for (const type of ["pointerup", "pointercancel"]) canvas.addEventListener(type, endDrag);
getElement("ensemble-reset").addEventListener("click", () => setZoom({}));
fieldInput.addEventListener("change", () => {
  layerInput.value = 0;
  setText("ensemble-readout", HINT);
  setZoom({});
});
mapInput.addEventListener("change", () => {
  layerInput.value = mapInput.value;
  refreshPlot();
});
for (const input of [layerInput, thresholdInput, missingInput]) input.addEventListener("change", refreshPlot);
new ResizeObserver(() => canvas.parentElement.clientWidth !== drawnWidth && requestAnimationFrame(drawPlot)).observe(canvas.parentElement);
setText("ensemble-readout", HINT);
refreshPlot();
