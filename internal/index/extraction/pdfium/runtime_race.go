//go:build race

package pdfium

import "github.com/tetratelabs/wazero"

// newRuntimeConfig selects the interpreter, since the compiler takes minutes under the race detector.
func newRuntimeConfig() wazero.RuntimeConfig { return wazero.NewRuntimeConfigInterpreter() }
