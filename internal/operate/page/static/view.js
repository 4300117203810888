// Small helpers for drawing. Text only ever enters the page as text nodes.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function find(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no ${type.name} #${id}`);
  return found;
}

/**
 * Changes an element's text only if it differs, so that a screen reader does not repeat it.
 * A long text is cut short and moves nothing, so the tooltip has all of it.
 * @param {string} id
 * @param {string} text
 * @param {boolean} [bad]
 */
export function say(id, text, bad) {
  const element = find(id, HTMLElement);
  if (element.textContent !== text) element.textContent = element.title = text;
  if (bad !== undefined) element.classList.toggle("bad", bad);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

const palette = getComputedStyle(document.documentElement);

/** @param {string} name */
export const colour = (name) => palette.getPropertyValue(`--${name}`);

/**
 * Clears a canvas, and returns a pen whose unit is the CSS pixel.
 * @param {HTMLCanvasElement} canvas
 */
export function clear(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  if (!pen) throw new Error("this browser can't draw on a canvas");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  pen.textBaseline = "middle";
  return { pen, width, height };
}

/** @param {number} n */
export const count = (n) => n.toLocaleString("en");

/** @param {number} share */
export const percent = (share) => `${Math.floor(share * 100)}%`;

/** @param {number} seconds */
export const wait = (seconds) => (seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${Number(seconds.toFixed(1))} s`);

/** @param {number} seconds */
export function clock(seconds) {
  const whole = Math.floor(seconds);
  const [hours, minutes] = [Math.floor(whole / 3600), Math.floor(whole / 60) % 60];
  const pad = (/** @type {number} */ n) => String(n).padStart(2, "0");
  return `${hours ? `${hours}:${pad(minutes)}` : minutes}:${pad(whole % 60)}`;
}

/**
 * A size in decimal units, to three digits.
 * @param {number} size
 */
export function bytes(size, unit = "B") {
  const rounded = Number(size.toPrecision(3));
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, rounded)) / 3));
  return `${Number((rounded / 1000 ** power).toFixed(power > 0 ? 2 : 0))} ${" kMGTP"[power]?.trim()}${unit}`;
}

/** @param {number} seconds */
export function ago(seconds) {
  const [minutes, hours] = [Math.max(0, Math.floor(seconds / 60)), Math.floor(seconds / 3600)];
  if (hours >= 48) return `${Math.floor(hours / 24)} days ago`;
  return hours >= 2 ? `${hours} h ago` : `${minutes} min ago`;
}

/**
 * @param {string} name
 * @param {string} value
 */
export const figure = (name, value, bad = false) =>
  make("div", "", make("dt", "", name), make("dd", bad ? "bad" : "", value));
