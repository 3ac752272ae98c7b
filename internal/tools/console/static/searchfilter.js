// The filter and the order of a search, as form inputs and as fields of SearchRequest.

import { createElement } from "./dom.js";

/** Each name is a route parameter. */
const filterFields = [
  { name: "types", label: "Content types", properties: { placeholder: "application/pdf, image/*" } },
  { name: "metadata", label: "Metadata", properties: { placeholder: "name=value", pattern: "[^=]+=.*" } },
  { name: "min_size", label: "Minimum bytes", properties: { type: "number", min: "0" } },
  { name: "max_size", label: "Maximum bytes", properties: { type: "number", min: "0" } },
  { name: "since", label: "Modified since", properties: { type: "datetime-local" } },
  { name: "before", label: "Modified before", properties: { type: "datetime-local" } },
];
const orders = [["", "Default order"], ["SEARCH_ORDER_NEWEST_FIRST", "Newest first"], ["SEARCH_ORDER_OLDEST_FIRST", "Oldest first"]];

/** @param {string} localTime */
function parseUnixMs(localTime) {
  return localTime ? Math.max(0, new Date(localTime).getTime()) : undefined;
}

/** @param {Record<string, string>} values the result of getValues */
export function buildFilterFields({ types, metadata, min_size, max_size, since, before, order }) {
  const [name, ...valueParts] = metadata?.split("=") ?? [];
  const filter = {
    content_types: types?.split(","), metadata: metadata && { [name]: valueParts.join("=") }, min_size, max_size,
    modified_since_ms: parseUnixMs(since), modified_before_ms: parseUnixMs(before),
  };
  return { filter, order };
}

/** getValues returns the values that are not empty, by route parameter. @param {URLSearchParams} parameters */
export function createFilterInputs(parameters) {
  const inputs = filterFields.map(({ name, properties }) => createElement("input", { ...properties, name, value: parameters.get(name) ?? "", spellcheck: false }));
  const options = orders.map(([value, label]) => createElement("option", { value, defaultSelected: value === parameters.get("order") }, label));
  const orderSelect = createElement("select", { name: "order", ariaLabel: "Order" }, ...options);
  const labels = inputs.map((input, index) => createElement("label", {}, filterFields[index].label, input));
  const details = createElement("details", { className: "filters", open: inputs.some(({ value }) => value) }, createElement("summary", {}, "Filters"), ...labels);
  const getValues = () => Object.fromEntries([...inputs, orderSelect].filter(({ value }) => value).map(({ name, value }) => [name, value]));
  return { orderSelect, details, getValues };
}
