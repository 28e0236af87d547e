const SIZE_UNITS = ["B", "kB", "MB", "GB", "TB"];
const BIT_RATE_UNITS = ["b/s", "kb/s", "Mb/s", "Gb/s"];

export const UNKNOWN = "–";

export function formatNumber(value = 0) {
  return value.toLocaleString("en-US", value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
}

export const formatQuantity = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

function formatScaled(value, units) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), units.length - 1);
  return `${formatNumber(value / 1000 ** exponent)} ${units[exponent]}`;
}

export const formatSize = (size) => formatScaled(size, SIZE_UNITS);
export const formatBitRate = (bytesPerSecond) => formatScaled(8 * bytesPerSecond, BIT_RATE_UNITS);

export function formatDuration(seconds) {
  if (seconds < 1) return `${formatNumber(seconds * 1000)} ms`;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  const total = Math.round(seconds);
  if (total < 60) return `${total} s`;
  if (total < 3600) return `${Math.floor(total / 60)} min ${total % 60} s`;
  if (total < 86400) return `${Math.floor(total / 3600)} h ${Math.floor(total / 60) % 60} min`;
  return `${formatNumber(Math.floor(total / 86400))} d ${Math.floor(total / 3600) % 24} h`;
}

// In the browser's time zone, with the date unless that is today.
export function formatTime(unixTime, hasSeconds = true) {
  const time = new Date(unixTime * 1000);
  const options = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  if (hasSeconds) options.second = "2-digit";
  if (time.toDateString() !== new Date().toDateString()) Object.assign(options, { month: "short", day: "numeric" });
  return time.toLocaleString("en-US", options);
}
