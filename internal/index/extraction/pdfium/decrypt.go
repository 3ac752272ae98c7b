package pdfium

import (
	"context"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

const (
	// removeSecurity is a flag of FPDF_SaveAsCopy.
	removeSecurity = 3
	// saveMemoryFactor multiplies the memory budget during FPDF_SaveAsCopy, which makes several copies of each stream.
	saveMemoryFactor = 2
)

// exportFileWriter replaces the write callback of go-pdfium, whose registry of writers is not exported.
func exportFileWriter(builder wazero.HostModuleBuilder) {
	builder.NewFunctionBuilder().WithFunc(func(ctx context.Context, module api.Module, _, address, byteCount uint32) uint32 {
		running := ctx.Value(instanceKey{}).(*instance)
		block, isValid := module.Memory().Read(address, byteCount)
		if len(running.savedFile)+len(block) > running.budget.MemoryBytes {
			running.memory.isExhausted = true
		}
		if !isValid || running.memory.isExhausted {
			return 0
		}
		grown := running.memory.growBuffer(running.savedBuffer, len(running.savedFile)+len(block))
		if grown == nil {
			return 0
		}
		copy(grown[len(running.savedFile):], block)
		running.savedFile = grown
		return 1
	}).Export("FPDF_FILEWRITE_CB")
}

// saveDecryptedCopy sets i.savedFile and i.savedBuffer.
func (i *instance) saveDecryptedCopy(document uint64) error {
	buffer, err := spillmemory.ReserveBuffer(i.ctx, i.budget.MemoryBytes)
	if err != nil {
		return err
	}
	i.savedFile, i.savedBuffer = []byte{}, buffer
	i.memory.maxBytes *= saveMemoryFactor
	if i.callFunction("FPDF_SaveAsCopy", document, i.callFunction("FPDF_FILEWRITE_Create"), removeSecurity) == 0 {
		return ErrDamaged
	}
	return nil
}

// releaseSavedFile invalidates i.savedFile.
func (i *instance) releaseSavedFile() {
	if i.savedBuffer != nil {
		i.savedBuffer.Close()
	}
}
