// Package extractiontest generates small documents for tests.
package extractiontest
