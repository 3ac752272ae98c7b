// Builders of elements. A string child always becomes a text node.

import { ApiError } from "./api.js";

/** @typedef {Node | string} Child */

const maxShownMessageCount = 8;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {NoInfer<Partial<HTMLElementTagNameMap[Tag]>>} properties @param {Child[]} children
 * @returns {NoInfer<HTMLElementTagNameMap[Tag]>}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @param {string} className @param {Child[]} children */
export function createBlock(className, ...children) {
  return createElement("div", { className }, ...children);
}

/** @param {string} className @param {Child[]} children */
export function createSpan(className, ...children) {
  return createElement("span", { className }, ...children);
}

/** @param {string} title @param {Child} subtitle @param {Child[]} children */
export function createCard(title, subtitle, ...children) {
  const header = createElement("header", {}, createElement("h2", {}, title), createSpan("muted", subtitle));
  return createElement("section", { className: "card", ariaLabel: title }, header, ...children);
}

/** Shows that content is loading or empty. @param {string} text */
export function createPlaceholder(text) {
  return createBlock("placeholder", text);
}

/** Formats the commands that message has in backticks. Quoted text, such as a key, is unchanged. @param {string} message */
function formatCommands(message) {
  const parts = message.split(/("(?:[^"\\]|\\.)*"|“.*”|`[^`]+`)/);
  return parts.map((part, index) => (index % 2 && part.startsWith("`") ? createElement("code", {}, part.slice(1, -1)) : part));
}

/** @param {unknown} error @param {Child[]} details */
export function createErrorMessage(error, ...details) {
  const title = error instanceof ApiError ? error.code.replaceAll("_", " ") : "error";
  const message = error instanceof Error ? error.message : String(error);
  return createElement("div", { className: "error", role: "alert" }, createElement("strong", {}, title), createBlock("", ...formatCommands(message)), ...details);
}

/** @param {[label: string, className?: string][]} columns @param {Child[][]} rows */
export function createTable(columns, rows) {
  const headings = columns.map(([label, className = ""]) => createElement("th", { className }, label));
  /** @param {Child[]} cells */
  const createRow = (cells) => createElement("tr", {}, ...cells.map((cell, index) => createElement("td", { className: columns[index][1] ?? "" }, cell)));
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  return createBlock("table-container", createElement("table", {}, head, createElement("tbody", {}, ...rows.map(createRow))));
}

/** Replaces the children of container, and keeps the scroll offset of its table. @param {Element} container @param {Child[]} children */
export function refreshChildren(container, ...children) {
  const left = container.querySelector(".table-container")?.scrollLeft;
  container.replaceChildren(...children);
  container.querySelector(".table-container")?.scrollTo({ left });
}

/** @param {string} className @param {Child[]} messages */
export function createMessageList(className, messages = []) {
  const hiddenCount = messages.length - maxShownMessageCount;
  const shown = hiddenCount > 1 ? [...messages.slice(0, maxShownMessageCount), `${hiddenCount} more; see \`quire cluster status\``] : messages;
  const items = shown.map((message) => createElement("li", {}, ...(typeof message === "string" ? formatCommands(message) : [message])));
  return createElement("ul", { className: `messages ${className}`, hidden: !shown.length }, ...items);
}

/** @param {[term: string, description: Child][]} entries */
export function createDescriptionList(entries) {
  return createElement("dl", {}, ...entries.flatMap(([term, description]) => [createElement("dt", {}, term), createElement("dd", {}, description)]));
}

/** @param {string} view @param {Record<string, string>} parameters */
export function formatRoute(view, parameters) {
  return `#${view}?${new URLSearchParams(parameters)}`;
}

/** Returns name through its last "/". @param {string} name */
export function getParentPrefix(name) {
  return name.slice(0, name.lastIndexOf("/") + 1);
}

/** Links to the object browser. @param {string} name a key, or a prefix that is empty or ends with "/" @param {string} [label] */
export function createNameLink(name, label = name) {
  const prefix = getParentPrefix(name);
  return createElement("a", { className: "key", href: formatRoute("objects", prefix === name ? { prefix } : { prefix, key: name }) }, label);
}

/** @param {() => void} onSubmit @param {Child[]} children */
export function createForm(onSubmit, ...children) {
  const form = createElement("form", {}, ...children);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  return form;
}

/** Navigates to route, or loads it again if it is the current one. @param {string} route */
export function openRoute(route) {
  history[location.hash === route ? "replaceState" : "pushState"](null, "", route);
  dispatchEvent(new Event("hashchange"));
}

/**
 * Shows one page of results at a time. The first page's cursor is "". isRestart is false after Previous and Next.
 * The cursors are stored in history.state, so Back and a reload show the same page.
 * @param {(cursor: string, isRestart: boolean) => Promise<{ content: Node, summary: string, nextCursor?: string }>} loadPage
 */
export function createPager(loadPage) {
  const container = createBlock("pager");
  /** @param {string[]} cursors those of the page to show and of all pages before it */
  async function showPage(cursors, isRestart = false) {
    history.replaceState({ cursors }, "");
    container.replaceChildren(createPlaceholder("Loading…"));
    try {
      const { content, summary, nextCursor } = await loadPage(cursors[cursors.length - 1], isRestart);
      const toolbar = createBlock("pager-toolbar", createSpan("muted summary", summary));
      if (nextCursor || cursors.length > 1) {
        toolbar.append(
          createSpan("muted", `Page ${cursors.length}`),
          createElement("button", { disabled: cursors.length === 1, onclick: () => showPage(cursors.slice(0, -1)) }, "Previous"),
          createElement("button", { disabled: !nextCursor, onclick: () => showPage([...cursors, nextCursor ?? ""]) }, "Next"),
        );
      }
      container.replaceChildren(toolbar, content);
    } catch (error) {
      container.replaceChildren(createErrorMessage(error, createElement("button", { onclick: () => showPage([""], true) }, "Reload")));
    }
  }
  const reloadPage = () => void showPage(history.state?.cursors ?? [""], true);
  reloadPage();
  return Object.assign(container, { reloadPage });
}
