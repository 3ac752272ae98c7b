// Path, prefix and text search.

import { callMethod } from "./api.js";
import { createBlock, createCard, createElement, createForm, createPager, createPlaceholder, createSpan, formatRoute, getParentPrefix, openRoute } from "./dom.js";
import { formatBytes, formatQuantity, formatTime, formatVersion } from "./format.js";
import { buildFilterFields, createFilterInputs } from "./searchfilter.js";

/** @import { Responses, SearchHit } from "../types.js" */

const pageSize = 25;

/** Each name is a field of SearchRequest. */
const queryKinds = [
  { name: "text", label: "Text", example: 'budget "annual report"' },
  { name: "path", label: "Path", example: "acme/**/*.pdf" },
  { name: "prefix", label: "Prefix", example: "acme/inbox/" },
];

/** Highlights are offsets in UTF-8, not in a JavaScript string. @param {SearchHit} hit */
function createSnippet({ snippet = "", highlights = [] }) {
  const bytes = new TextEncoder().encode(snippet);
  const decoder = new TextDecoder();
  const element = createElement("p", { className: "snippet", hidden: !snippet });
  let offset = 0;
  for (const { start = 0, end = 0 } of highlights) {
    element.append(decoder.decode(bytes.subarray(offset, start)), createElement("mark", {}, decoder.decode(bytes.subarray(Math.max(offset, start), end))));
    offset = Math.max(offset, end);
  }
  element.append(decoder.decode(bytes.subarray(offset)));
  return element;
}

/** @param {SearchHit} hit @param {string} snapshot the version of the answer */
function createHit(hit, snapshot) {
  const href = formatRoute("objects", { prefix: getParentPrefix(hit.key), key: hit.key, version: hit.version, snapshot });
  const attributes = createSpan("muted number", `${formatBytes(hit.size)}, ${formatTime(hit.write_time_ms ?? 0)}, version ${formatVersion(hit.version)}`);
  return createElement("li", {}, createBlock("hit-heading", createElement("a", { className: "key", href }, hit.key), attributes), createSnippet(hit));
}

/** @param {string} kind @param {string} query @param {URLSearchParams} parameters those of the search */
function createEmptyResult(kind, query, parameters) {
  const placeholder = createPlaceholder("No objects match");
  if (kind === "path" && !query.startsWith("**")) {
    const suggestion = `**/${query.replace(/^\//, "")}`;
    const link = createElement("a", { className: "key", href: formatRoute("search", { ...Object.fromEntries(parameters), query: suggestion }) }, suggestion);
    placeholder.append(createElement("p", {}, "A pattern matches the whole key, also under a prefix, and * does not match a slash. To search every folder, use ", link));
  }
  return placeholder;
}

/** @param {object} query @param {Node} emptyResult @param {AbortSignal} signal */
function createResults(query, emptyResult, signal) {
  /** The first page has no token, so another call would choose another version. @type {Responses["SearchService/Search"] | undefined} */
  let firstAnswer;
  return createPager(async (pageToken, isRestart) => {
    const answer = firstAnswer && !pageToken && !isRestart ? firstAnswer : await callMethod("SearchService/Search", { ...query, limit: pageSize, page_token: pageToken }, signal);
    if (!pageToken) firstAnswer = answer;
    return {
      content: answer.hits ? createElement("ol", { className: "hits" }, ...answer.hits.map((hit) => createHit(hit, answer.version))) : emptyResult,
      summary: `${formatQuantity(answer.total, "object")}, ${formatBytes(answer.total_bytes)}, at version ${formatVersion(answer.version)}` +
        (answer.unindexed ? `; ${formatQuantity(answer.unindexed, "object")} in scope searched ${answer.unindexed_by_reason?.partial ? "in part or " : ""}by name only` : ""),
      nextCursor: answer.next_page_token,
    };
  });
}

/** @param {AbortSignal} signal @param {URLSearchParams} parameters */
export function createSearchView(signal, parameters) {
  const kind = queryKinds.find(({ name }) => name === parameters.get("kind"))?.name ?? "text";
  const query = parameters.get("query") ?? "";
  const scope = parameters.get("scope") ?? "";

  const options = queryKinds.map(({ name, label }) => createElement("option", { value: name, defaultSelected: name === kind }, label));
  const kindSelect = createElement("select", { ariaLabel: "Query kind" }, ...options);
  const queryInput = createElement("input", { className: "query", value: query, required: true, ariaLabel: "Query", spellcheck: false });
  const scopeInput = createElement("input", { value: scope, ariaLabel: "Scope", placeholder: "Under prefix (optional)", spellcheck: false });
  function updateInputs() {
    queryInput.placeholder = `For example: ${queryKinds[kindSelect.selectedIndex].example}`;
    scopeInput.hidden = kindSelect.value === "prefix";
  }
  kindSelect.addEventListener("change", updateInputs);
  updateInputs();

  const filters = createFilterInputs(parameters);
  const submitQuery = () => openRoute(formatRoute("search", { kind: kindSelect.value, query: queryInput.value, scope: scopeInput.hidden ? "" : scopeInput.value, ...filters.getValues() }));
  const form = createForm(submitQuery, kindSelect, queryInput, scopeInput, filters.orderSelect, createElement("button", { className: "primary" }, "Search"), filters.details);
  const results = query
    ? createResults({ [kind]: query, scope, with_snippets: kind === "text", ...buildFilterFields(filters.getValues()) }, createEmptyResult(kind, query, parameters), signal)
    : createPlaceholder("Search the text of the objects, or their keys by glob or prefix");
  queueMicrotask(() => queryInput.focus());
  return createCard("Search", "", form, results);
}
