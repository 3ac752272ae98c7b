import js from "@eslint/js";

const htmlParsers = "/^(innerHTML|outerHTML|insertAdjacentHTML|setHTMLUnsafe|createContextualFragment|srcdoc|DOMParser)$/";

export default [
  js.configs.recommended,
  {
    rules: {
      // tsc reports undefined names, and knows the globals.
      "no-undef": "off",
      eqeqeq: "error",
      "no-eval": "error",
      "no-new-func": "error",
      "no-var": "error",
      "prefer-const": "error",
    },
  },
  {
    files: ["static/**"],
    rules: {
      "no-restricted-syntax": ["error", { selector: `Identifier[name=${htmlParsers}]`, message: "Insert text with the functions of dom.js, not as HTML." }],
    },
  },
];
