//go:build !race

package pdfium

import "github.com/tetratelabs/wazero"

func newRuntimeConfig() wazero.RuntimeConfig { return wazero.NewRuntimeConfig() }
