// Plots a field of the results so far: percentile bands of a series, or the exceedance map of a grid.

import { fetchJson } from "./dom.js";

const REFRESH_INTERVAL_MS = 5000;
const MARGIN = { left: 64, right: 12, top: 10, bottom: 26 };
const PLOT_HEIGHT = 300;

const section = document.getElementById("ensemble");
const [fieldInput, layerInput, thresholdInput] = section.querySelectorAll("select, input");
const canvas = section.querySelector("canvas");
const caption = section.querySelector("figcaption");
let requestCount = 0;
let timer, shownPlot, drawnWidth;

const getColor = (name) => getComputedStyle(document.body).getPropertyValue(name);
const formatNumber = (value) => value.toLocaleString("en-US", { maximumSignificantDigits: 4 });

function prepareCanvas(width, height) {
  canvas.style.width = `${width}px`;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "12px system-ui, sans-serif";
  return context;
}

function listTicks(low, high) {
  const magnitude = 10 ** Math.floor(Math.log10((high - low) / 4));
  const step = magnitude * [1, 2, 5, 10].find((factor) => (high - low) / (factor * magnitude) <= 6);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

// `quantiles` has the 5th, 25th, 50th, 75th and 95th percentiles of every `stride`th element.
function drawBands({ quantiles, stride }) {
  const width = canvas.parentElement.clientWidth;
  const context = prepareCanvas(width, PLOT_HEIGHT);
  const indices = quantiles[0].map((_, index) => index).filter((index) => quantiles.every((row) => row[index] !== null));
  if (indices.length === 0) return;
  const low = Math.min(...indices.map((index) => quantiles[0][index]));
  const high = Math.max(...indices.map((index) => quantiles[4][index]), low + (Math.abs(low) || 1) * 1e-3);
  const lastIndex = Math.max(quantiles[0].length - 1, 1);
  const getX = (index) => MARGIN.left + ((width - MARGIN.left - MARGIN.right) * index) / lastIndex;
  const getY = (value) => MARGIN.top + ((PLOT_HEIGHT - MARGIN.top - MARGIN.bottom) * (high - value)) / (high - low);
  for (const value of listTicks(low, high)) {
    Object.assign(context, { fillStyle: getColor("--line") }).fillRect(MARGIN.left, getY(value), getX(lastIndex) - MARGIN.left, 1);
    Object.assign(context, { fillStyle: getColor("--muted"), textAlign: "right" });
    context.fillText(formatNumber(value), MARGIN.left - 6, getY(value) + 4);
  }
  context.textAlign = "center";
  for (const element of listTicks(0, lastIndex * stride).filter(Number.isInteger)) {
    context.fillText(formatNumber(element), getX(element / stride), PLOT_HEIGHT - 8);
  }
  const tracePath = (row, order) => order.forEach((index) => context.lineTo(getX(index), getY(row[index])));
  Object.assign(context, { fillStyle: getColor("--accent"), strokeStyle: getColor("--accent"), globalAlpha: 0.22, lineWidth: 2 });
  for (const band of [0, 1]) {
    context.beginPath();
    tracePath(quantiles[band], indices);
    tracePath(quantiles[4 - band], [...indices].reverse());
    context.fill();
  }
  context.globalAlpha = 1;
  context.beginPath();
  tracePath(quantiles[2], indices);
  context.stroke();
}

// `exceedance` has rows of shares from 0 to 1, or null for a cell without values.
function drawMap({ exceedance }) {
  const [rowCount, columnCount] = [exceedance.length, exceedance[0].length];
  const legendWidth = 64;
  const scale = Math.min((canvas.parentElement.clientWidth - legendWidth) / columnCount, (1.4 * PLOT_HEIGHT) / rowCount);
  const [width, height] = [columnCount * scale, Math.max(rowCount * scale, 60)];
  const context = prepareCanvas(width + legendWidth, height);
  const getShade = (share) => (share === null ? [150, 150, 150] : [247 - 239 * share, 251 - 203 * share, 255 - 148 * share]);
  const pixels = Uint8ClampedArray.from(exceedance.flat().flatMap((share) => [...getShade(share), 255]));
  const image = Object.assign(document.createElement("canvas"), { width: columnCount, height: rowCount });
  image.getContext("2d").putImageData(new ImageData(pixels, columnCount), 0, 0);
  context.imageSmoothingEnabled = false;
  context.drawImage(image, 0, 0, width, rowCount * scale);
  const gradient = context.createLinearGradient(0, height, 0, 0);
  for (const share of [0, 1]) gradient.addColorStop(share, `rgb(${getShade(share)})`);
  Object.assign(context, { fillStyle: gradient }).fillRect(width + 10, 0, 12, height);
  context.fillStyle = getColor("--muted");
  for (const share of [0, 0.5, 1]) context.fillText(`${100 * share}%`, width + 27, 10 + (height - 12) * (1 - share));
}

function describePlot(plot) {
  const units = plot.units ? ` ${plot.units}` : "";
  const subject = plot.exceedance
    ? `Share of members above ${formatNumber(plot.threshold)}${units}; row 0 is at the top`
    : `Median, 25–75% and 5–95% bands${units && ` in${units}`}, by array index`;
  const count = (value) => value.toLocaleString("en-US");
  const sample = plot.member_count < plot.saved_count ? `a random sample of ${count(plot.member_count)} of ` : "";
  const bias = plot.saved_count < plot.unit_count
    ? " The others may differ: units run roughly in table order, and fast ones are saved first."
    : "";
  return `${subject}. From ${sample}${count(plot.saved_count)} saved of ${count(plot.unit_count)} members.${bias}`;
}

function renderPlot({ fields, plot }) {
  section.hidden = fields.length === 0;
  if ([...fieldInput.options].map((option) => option.value).join() !== fields.join()) {
    fieldInput.replaceChildren(...fields.map((name) => new Option(name, name, false, name === plot.field)));
  }
  if (!plot) return;
  thresholdInput.parentElement.hidden = !plot.exceedance;
  layerInput.parentElement.hidden = plot.layer_count === 1;
  layerInput.max = plot.layer_count - 1;
  canvas.ariaLabel = caption.textContent = describePlot(plot);
  shownPlot = plot;
  drawPlot();
}

// The page may still be hidden when the first plot arrives.
function drawPlot() {
  drawnWidth = canvas.parentElement.clientWidth;
  if (shownPlot && drawnWidth > 0) (shownPlot.exceedance ? drawMap : drawBands)(shownPlot);
}

async function refreshPlot() {
  clearTimeout(timer);
  const requestIndex = ++requestCount;
  const startTime = performance.now();
  const query = { field: fieldInput.value, layer: layerInput.value || 0, threshold: thresholdInput.value || 0 };
  try {
    const reply = await fetchJson(`ensemble.json?${new URLSearchParams(query)}`);
    if (requestIndex === requestCount) renderPlot(reply);
  } catch (error) {
    caption.textContent = `The plot is not current: ${error.message}`;
  }
  // The server shares the master's host, so it spends at most a tenth of the time on this plot.
  if (requestIndex === requestCount) timer = setTimeout(refreshPlot, Math.max(REFRESH_INTERVAL_MS, 10 * (performance.now() - startTime)));
}

fieldInput.addEventListener("change", () => (layerInput.value = 0));
section.addEventListener("change", refreshPlot);
new ResizeObserver(() => canvas.parentElement.clientWidth !== drawnWidth && requestAnimationFrame(drawPlot)).observe(canvas.parentElement);
refreshPlot();
