// The axes of a plot on a canvas, with their ticks and titles.

export const FRAME_HEIGHT = 280;
// The most that the labels and titles beside the frame take.
export const MAX_LABEL_WIDTH = 150;
const MARGIN = { top: 10, right: 14, bottom: 42 };
const FONT = "12px system-ui, sans-serif";

export const getColor = (name) => getComputedStyle(document.body).getPropertyValue(name);

// With enough digits to tell values that are `resolution` apart.
export function formatValue(value, resolution) {
  const lastDigit = Math.floor(Math.log10(resolution) + 1e-9);
  if (value === 0) return "0";
  if (Math.abs(value) < 1e13 && lastDigit > -8) {
    return value.toLocaleString("en-US", { maximumFractionDigits: Math.max(-lastDigit, 0) });
  }
  return value.toExponential(Math.min(Math.max(Math.floor(Math.log10(Math.abs(value))) - lastDigit, 0), 16));
}

// Returns pairs of a value and its label.
export function listTicks({ low, high, isInteger, labels }, maxCount) {
  if (labels) return labels.filter((_, index) => index % Math.ceil(labels.length / maxCount) === 0);
  const span = Math.abs(high - low);
  const magnitude = 10 ** Math.floor(Math.log10(span / maxCount));
  const step = Math.max(magnitude * [1, 2, 5, 10].find((factor) => span / (factor * magnitude) <= maxCount), isInteger ? 1 : 0);
  const first = Math.ceil(Math.min(low, high) / step);
  const values = Array.from({ length: Math.floor(Math.max(low, high) / step) - first + 1 }, (_, index) => (first + index) * step);
  return values.map((value) => [value, formatValue(value, step)]);
}

// An axis has `low` at the left or bottom, `high`, `title`, and `isInteger` or else `labels` to choose its ticks from.
// Without a size, the frame fills the width.
// Returns the frame's context, its edges, and its mappings between values and pixels.
export function drawFrame(canvas, x, y, { width, height = FRAME_HEIGHT } = {}) {
  const context = canvas.getContext("2d");
  const measure = (ticks) => Math.max(...ticks.map(([, label]) => context.measureText(label).width), 0);
  context.font = FONT;
  const yTicks = listTicks(y, Math.max(height / 45, 1));
  const left = Math.ceil(measure(yTicks)) + 30;
  const right = width ? left + width : canvas.parentElement.clientWidth - MARGIN.right;
  const [top, bottom] = [MARGIN.top, MARGIN.top + height];
  const canvasWidth = Math.max(right + MARGIN.right, Math.min(left + 160, canvas.parentElement.clientWidth));
  canvas.style.width = `${canvasWidth}px`;
  [canvas.width, canvas.height] = [canvasWidth * devicePixelRatio, (bottom + MARGIN.bottom) * devicePixelRatio];
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, { font: FONT, textAlign: "right" });
  const getX = (value) => left + ((right - left) * (value - x.low)) / (x.high - x.low);
  const getY = (value) => bottom - (height * (value - y.low)) / (y.high - y.low);
  for (const [value, label] of yTicks) {
    Object.assign(context, { fillStyle: getColor("--line") }).fillRect(left, getY(value), right - left, 1);
    Object.assign(context, { fillStyle: getColor("--muted") }).fillText(label, left - 6, getY(value) + 4);
  }
  Object.assign(context, { fillStyle: getColor("--muted"), textAlign: "center" });
  for (const [value, label] of listTicks(x, Math.max((right - left) / (measure(listTicks(x, 10)) + 50), 1))) {
    const halfWidth = context.measureText(label).width / 2;
    context.fillRect(getX(value), bottom, 1, 4);
    context.fillText(label, Math.min(Math.max(getX(value), halfWidth), canvasWidth - halfWidth), bottom + 17);
  }
  context.fillText(x.title, (left + Math.max(right, left + 100)) / 2, bottom + 36);
  context.save();
  context.rotate(-Math.PI / 2);
  context.fillText(y.title, -(top + bottom) / 2, 12);
  context.restore();
  const clamp = (share) => Math.min(Math.max(share, 0), 1);
  const findValues = (pixelX, pixelY) => [
    x.low + clamp((pixelX - left) / (right - left)) * (x.high - x.low),
    y.low + clamp((bottom - pixelY) / height) * (y.high - y.low),
  ];
  return { context, left, right, top, bottom, getX, getY, findValues };
}
