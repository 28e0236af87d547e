// The labels of a series' coordinate: dates for a time of CF, and otherwise numbers.
import { formatValue } from "./plot_frame.js";

const UNIT_MILLISECONDS = [[/^(d|days?)$/, 864e5], [/^(h|hrs?|hours?)$/, 36e5], [/^(mins?|minutes?)$/, 6e4], [/^(s|secs?|seconds?)$/, 1e3],
  [/^milliseconds?$/, 1], [/^microseconds?$/, 1e-3], [/^nanoseconds?$/, 1e-6]];
const TIME_UNITS = /^(\w+) since (\d+)-(\d+)-(\d+)(?:[ T]+(\d+)(?::(\d+))?(?::([\d.]+))?)?/;

// Returns null unless the calendar is that of Date. The times are in the zone of the units.
function formatDates({ units, calendar, values }) {
  const [, unit, year, month, day, hour = 0, minute = 0, second = 0] = TIME_UNITS.exec(units) ?? [];
  const step = UNIT_MILLISECONDS.find(([pattern]) => pattern.test(unit?.toLowerCase()))?.[1];
  const isGregorian = calendar === "proleptic_gregorian" || (["", "standard", "gregorian"].includes(calendar.toLowerCase()) && year > 1582);
  if (!step || !isGregorian) return null;
  const origin = new Date(0).setUTCFullYear(year, month - 1, day) + ((hour * 60 + Number(minute)) * 60 + Number(second)) * 1e3;
  const dates = values.map((value) => new Date(Math.round((origin + (value ?? NaN) * step) / 1e3) * 1e3));
  if (dates.some((date) => Number.isNaN(date.getTime()))) return null;
  const texts = dates.map((date) => date.toISOString().slice(0, -5).replace("T", " "));
  const suffix = [" 00:00:00", ":00", ""].find((candidate) => texts.every((text) => text.endsWith(candidate)));
  return texts.map((text) => text.slice(0, text.length - suffix.length));
}

// Returns a label for each value, and the units that the labels still need.
export function labelCoordinate(coordinate) {
  const dates = formatDates(coordinate);
  if (dates) return { labels: dates, units: "" };
  const { values, units } = coordinate;
  const resolution = Math.min(...values.slice(1).map((value, index) => Math.abs(value - values[index]) || 1), 1) / 10;
  return { labels: values.map((value) => (value === null ? "" : formatValue(value, resolution))), units };
}
