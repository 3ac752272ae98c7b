// Routes by the URL's fragment, and asks for a token when the node requires one.

import { getToken, loadTokenPrefix, setToken, unauthenticatedEvent } from "./api.js";
import { createBlock, createCard, createElement, createErrorMessage, createForm, openRoute } from "./dom.js";
import { createIndexesView } from "./indexes.js";
import { createObjectsView } from "./objects.js";
import { createOverview } from "./overview.js";
import { createSearchView } from "./search.js";
import { createTenantsView } from "./tenants.js";

/** A view stops its calls when signal aborts. @type {Map<string, (signal: AbortSignal, parameters: URLSearchParams) => Node>} */
const views = new Map(Object.entries({ overview: createOverview, indexes: createIndexesView, objects: createObjectsView, search: createSearchView, tenants: createTenantsView }));

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const signOutButton = /** @type {HTMLElement} */ (document.querySelector("#sign-out"));
let viewController = new AbortController();

function showRoute() {
  viewController.abort();
  viewController = new AbortController();
  const [name] = location.hash.slice(1).split("?");
  const parameters = new URLSearchParams(location.hash.slice(1 + name.length));
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${views.has(name) ? name : "overview"}` ? "page" : null;
  }
  signOutButton.hidden = !getToken();
  main.replaceChildren((views.get(name) ?? createOverview)(viewController.signal, parameters));
}

/** The route names the keys of the last token, which the next one must not see. */
function clearRoute() {
  history.replaceState(null, "", location.pathname);
}

function showSignIn() {
  viewController.abort();
  // A token that is refused at once keeps the route of a link.
  if (getToken() && !main.querySelector(".sign-in")) clearRoute();
  // The pattern admits what an HTTP header can carry.
  const input = createElement("input", { type: "password", required: true, pattern: "\\s*[!-~]+\\s*", ariaLabel: "Token", placeholder: "Token", autocomplete: "off" });
  const submitToken = async () => {
    setToken(input.value.trim());
    // After an error, the view reports it.
    const prefix = await loadTokenPrefix(new AbortController().signal).catch(() => "");
    if (!getToken()) return;
    if (prefix && ["", "#", "#overview"].includes(location.hash)) openRoute("#objects");
    else showRoute();
  };
  const card = createCard(
    "Sign in",
    "",
    createElement("p", { className: "muted" }, "Enter the root token or a secret from “quire token create”. It is kept until this tab closes."),
    createForm(submitToken, input, createElement("button", { className: "primary" }, "Sign in")),
  );
  if (getToken()) card.append(createErrorMessage("The cluster refused the token. It is invalid or has been revoked."));
  setToken("");
  signOutButton.hidden = true;
  main.replaceChildren(createBlock("sign-in", card));
  input.focus();
}

signOutButton.addEventListener("click", () => {
  setToken("");
  clearRoute();
  showRoute();
});
addEventListener("hashchange", showRoute);
addEventListener(unauthenticatedEvent, showSignIn);
showRoute();
