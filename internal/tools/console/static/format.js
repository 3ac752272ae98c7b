// Conversions of API values to text.

/** @typedef {string | number | undefined} Numeric a JSON number, a 64-bit number, or an absent zero */

/** @param {Numeric} value */
export function formatCount(value = 0) {
  return Number(value).toLocaleString("en-US");
}

/** Has no separators, so that the command line accepts a copy of it. @param {Numeric} version */
export function formatVersion(version = 0) {
  return String(version);
}

/** Keeps three significant digits, or all digits of the integer part. @param {number} value */
export function formatDecimal(value) {
  return value.toLocaleString("en-US", value >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 });
}

/** @param {Numeric} count @param {string} noun in the singular */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** @param {Numeric} byteCount */
export function formatBytes(byteCount = 0) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(Number(byteCount), 1)) / 10), units.length - 1);
  return `${formatDecimal(Number(byteCount) / 1024 ** exponent)} ${units[exponent]}`;
}

/** @param {Numeric} milliseconds */
export function formatDuration(milliseconds = 0) {
  const value = Number(milliseconds);
  if (value < 1000) return `${formatDecimal(value)} ms`;
  return value < 120_000 ? `${formatDecimal(value / 1000)} s` : `${formatDecimal(value / 60_000)} min`;
}

/** Returns the local time as YYYY-MM-DD HH:MM:SS. @param {Numeric} unixMs */
export function formatTime(unixMs) {
  return unixMs ? new Date(Number(unixMs)).toLocaleString("sv-SE") : "";
}

/** @param {string} [text] */
export function decodeBase64(text = "") {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
