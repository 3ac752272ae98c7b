package pdfium

import (
	"context"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

// removeSecurity is a flag of FPDF_SaveAsCopy.
const removeSecurity = 3

// exportFileWriter replaces the write callback of go-pdfium, whose registry of writers is not exported.
func exportFileWriter(builder wazero.HostModuleBuilder) {
	builder.NewFunctionBuilder().WithFunc(func(ctx context.Context, module api.Module, _, address, byteCount uint32) uint32 {
		running := ctx.Value(instanceKey{}).(*instance)
		block, isValid := module.Memory().Read(address, byteCount)
		if len(running.memory.data)+len(running.savedFile)+len(block) > running.budget.MemoryBytes {
			running.memory.isExhausted = true
		}
		if !isValid || running.memory.isExhausted {
			return 0
		}
		running.savedFile = append(running.savedFile, block...)
		return 1
	}).Export("FPDF_FILEWRITE_CB")
}

// saveDecryptedCopy sets i.savedFile. fileBytes is the size of the original.
func (i *instance) saveDecryptedCopy(document uint64, fileBytes int) error {
	i.savedFile = make([]byte, 0, fileBytes+fileBytes/8)
	if i.callFunction("FPDF_SaveAsCopy", document, i.callFunction("FPDF_FILEWRITE_Create"), removeSecurity) == 0 {
		return ErrDamaged
	}
	return nil
}
