// Package recipes has features of a document platform, to copy into an application. See docs/recipes.md.
package recipes
