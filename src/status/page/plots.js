// The three plots of a result field. Each returns its frame, its legend, and a function that describes a point.

import { FRAME_HEIGHT, MAX_LABEL_WIDTH, drawFrame, formatValue, getColor } from "./plot_frame.js";
import { findRuns } from "./charts.js";
import { labelCoordinate } from "./coordinates.js";
import { formatQuantity } from "./format.js";

export const MAP_HEIGHT = 1.4 * FRAME_HEIGHT;
const MISSING_SHADE = [150, 150, 150];

// The axis ends at the 5–95% band if the range of all members is this many times wider.
const MAX_RANGE_RATIO = 10;

const addUnits = (text, units) => (units ? `${text} (${units})` : text);

// Element i covers the values from i - 0.5 to i + 0.5.
function makeIndexAxis({ begin, end }, dimensionName, defaultName) {
  return { low: begin - 0.5, high: end - 0.5, isInteger: true, title: `${dimensionName || defaultName} index` };
}

// Returns the index of the group of elements at `value`, and the text for those elements.
function findGroup({ begin, end, stride }, value) {
  const index = Math.floor((Math.min(Math.max(Math.round(value), begin), end - 1) - begin) / stride);
  const [first, last] = [begin + index * stride, Math.min(begin + (index + 1) * stride, end) - 1];
  return [index, first === last ? formatValue(first, 1) : `${formatValue(first, 1)}–${formatValue(last, 1)}`];
}

// Returns the least and the greatest value of `bands`, or zeros.
function findRange(bands) {
  const values = bands.flatMap(([, lows, highs]) => [...lows, ...highs]).filter((value) => value !== null);
  return values.length > 0 ? [Math.min(...values), Math.max(...values)] : [0, 0];
}

function makeSeriesAxis(columns, dimensionName, coordinate) {
  const axis = makeIndexAxis(columns, dimensionName, "array");
  if (!coordinate) return axis;
  const { labels, units } = labelCoordinate(coordinate);
  return { ...axis, title: addUnits(dimensionName, units), labels: labels.map((label, index) => [columns.begin + index * columns.stride, label]) };
}

export function drawBands(canvas, { field, units, dimensions, columns, coordinate, quantiles, minimum, maximum, lowest_medians: lowestMedians, member_count: memberCount, saved_count: savedCount }) {
  const bands = [
    [memberCount < savedCount ? "range of the sample" : "all members", minimum, maximum, 0.1],
    ["5–95%", quantiles[0], quantiles[4], 0.22],
    ["25–75%", quantiles[1], quantiles[3], 0.3],
    ["median", lowestMedians, quantiles[2], 1],
  ];
  const [fullRange, bandRange] = [findRange(bands), findRange(bands.slice(1))];
  const isClipped = bandRange[1] > bandRange[0] && fullRange[1] - fullRange[0] > MAX_RANGE_RATIO * (bandRange[1] - bandRange[0]);
  const [low, greatest] = isClipped ? bandRange : fullRange;
  const high = Math.max(greatest, low + (Math.abs(low) * 1e-12 || 1e-300));
  const padding = high - low > 1e-300 && high - low > 2e-12 * Math.abs(low) ? 0.03 * (high - low) : (Math.abs(low) || 1) * 1e-3;
  const y = { low: low - padding, high: high + padding, title: addUnits(field, units) };
  const x = makeSeriesAxis(columns, dimensions, coordinate);
  const frame = drawFrame(canvas, x, y);
  const { context, getX, top, bottom } = frame;
  const getY = (value) => Math.min(Math.max(frame.getY(value), top), bottom);
  const format = (value) => formatValue(value, Math.min(y.high - y.low, Math.abs(value) || 1) / 1000);
  const getCenter = (index) => getX(Math.min(columns.begin + (index + 0.5) * columns.stride - 0.5, columns.end - 1));
  const color = getColor("--accent");
  Object.assign(context, { fillStyle: color, strokeStyle: color, lineJoin: "round", lineCap: "round" });
  for (const [, lows, highs, opacity] of bands) {
    for (const [first, end] of findRuns(lows.map((value, index) => value !== null && highs[index] !== null))) {
      context.beginPath();
      for (let index = first; index < end; ++index) context.lineTo(getCenter(index), getY(highs[index]));
      for (let index = end - 1; index >= first; --index) context.lineTo(getCenter(index) + 0.01, getY(lows[index]));
      Object.assign(context, { globalAlpha: opacity }).fill();
      // The outline keeps a peak of one element visible.
      Object.assign(context, { globalAlpha: Math.min(opacity + 0.2, 1), lineWidth: opacity === 1 ? 2 : 1 }).stroke();
    }
  }
  const describePoint = (position) => {
    const [index, elements] = findGroup(columns, position);
    const parts = bands.filter(([, lows, highs]) => lows[index] !== null && highs[index] !== null).reverse().map(
      ([name, lows, highs]) => `${name} ${[...new Set([lows[index], highs[index]].map(format))].join(" to ")}`,
    );
    return `${x.labels ? `${x.labels[index][1]} (index ${elements})` : `Index ${elements}`}: ${parts.join("; ") || "no value"}`;
  };
  const legend = bands.map(([name, , , opacity]) => [name, color, Math.min(1.5 * opacity, 1)]);
  if (isClipped) legend[0][0] += `: ${fullRange.map(format).join(" to ")}, beyond the axis`;
  return { frame, describePoint, legend };
}

export function drawHistogram(canvas, { field, units, edges, counts, has_whole_numbers: isInteger }) {
  const x = { low: edges[0], high: edges.at(-1), isInteger, title: addUnits(field, units) };
  const frame = drawFrame(canvas, x, { low: 0, high: Math.max(...counts, 1), isInteger: true, title: "members" });
  const { context, getX, getY, bottom } = frame;
  context.fillStyle = getColor("--accent");
  counts.forEach((count, index) => {
    const height = count && Math.max(bottom - getY(count), 2);
    context.fillRect(getX(edges[index]), bottom - height, getX(edges[index + 1]) - getX(edges[index]) - 1, height);
  });
  const describePoint = (value) => {
    const index = Math.min(Math.max(edges.findLastIndex((edge) => edge < value), 0), counts.length - 1);
    const bounds = isInteger ? [edges[index] + 0.5, edges[index + 1] - 0.5] : edges.slice(index, index + 2);
    const texts = bounds.map((bound) => formatValue(bound, isInteger ? 1 : (edges[1] - edges[0]) / 10));
    return `${[...new Set(texts)].join(" to ")}: ${formatQuantity(counts[index], "member")}`;
  };
  return { frame, describePoint, legend: [] };
}

// `exceedance` has rows of shares from 0 to 1, or null for a cell without values.
// With a label, the values are those of a summary's map, and the shades cover their range.
export function drawMap(canvas, { rows, columns, exceedance, label, units }) {
  const values = exceedance.flat().filter((value) => value !== null);
  const [low, high] = label && values.length > 0 ? [Math.min, Math.max].map((select) => values.reduce((left, right) => select(left, right))) : [0, 1];
  const formatLevel = (value) => `${formatValue(value, (high - low || Math.abs(high) || 1) / 1000)}${units && units !== "1" ? ` ${units}` : ""}`;
  const [rowCount, columnCount] = [exceedance.length, exceedance[0].length];
  const makeAxis = (axis, count, defaultName, isFlipped) => {
    const covered = { ...axis, end: axis.begin + count * axis.stride };
    const result = axis.coordinate ? makeSeriesAxis(covered, axis.name, axis.coordinate) : makeIndexAxis(covered, axis.name, defaultName);
    return isFlipped ? { ...result, low: result.high, high: result.low } : result;
  };
  const [x, y] = [makeAxis(columns, columnCount, "column", columns.is_reversed), makeAxis(rows, rowCount, "row", !rows.is_reversed)];
  const scale = Math.min((canvas.parentElement.clientWidth - MAX_LABEL_WIDTH) / columnCount, MAP_HEIGHT / rowCount);
  const size = { width: Math.max(columnCount * scale, 40), height: Math.max(rowCount * scale, 60) };
  const frame = drawFrame(canvas, x, y, size);
  // Any share above 0 is clearly darker than none.
  const getShade = (value) => {
    const share = value === null ? null : (value - low) / (high - low || 1);
    const depth = share && 0.15 + 0.85 * share;
    return share === null ? MISSING_SHADE : [247 - 239 * depth, 251 - 203 * depth, 255 - 148 * depth];
  };
  const orderItems = (items, axis) => (axis.is_reversed ? [...items].reverse() : items);
  const pixels = Uint8ClampedArray.from(orderItems(exceedance, rows).flatMap((row) => orderItems(row, columns)).flatMap((share) => [...getShade(share), 255]));
  const image = Object.assign(document.createElement("canvas"), { width: columnCount, height: rowCount });
  image.getContext("2d").putImageData(new ImageData(pixels, columnCount), 0, 0);
  Object.assign(frame.context, { imageSmoothingEnabled: false }).drawImage(image, frame.left, frame.top, size.width, size.height);
  const describePoint = (xValue, yValue) => {
    const [[column, columnText], [row, rowText]] = [findGroup(columns, xValue), findGroup(rows, yValue)];
    const share = exceedance[row][column];
    const text = share === null ? "no value" : `${columns.stride > 1 ? "up to " : ""}${label ? formatLevel(share) : `${formatValue(100 * share, 0.01)}% of the members`}`;
    if (x.labels && y.labels) return `${rows.name} ${y.labels[row][1]}, ${columns.name} ${x.labels[column][1]}: ${text}`;
    return `Row ${rowText}, column ${columnText}: ${text}`;
  };
  const levels = new Set([0, 0.01, 0.25, 0.5, 0.75, 1].map((share) => low + share * (high - low)));
  const legend = [...levels, null].map((level) => [level === null ? "no value" : label ? formatLevel(level) : `${100 * level}%`, `rgb(${getShade(level)})`, 1]);
  return { frame, describePoint, legend };
}
