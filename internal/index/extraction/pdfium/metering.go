package pdfium

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// Identifiers of the WebAssembly binary format.
const (
	headerBytes = 8

	sectionGlobal = 6
	sectionExport = 7
	sectionCode   = 10

	opcodeLoop      = 0x03
	opcodeIf        = 0x04
	opcodeEnd       = 0x0b
	opcodeCall      = 0x10
	opcodeDrop      = 0x1a
	opcodeGlobalGet = 0x23
	opcodeGlobalSet = 0x24
	opcodeI32Const  = 0x41
	opcodeI32Eqz    = 0x45
	opcodeI32Add    = 0x6a

	typeEmpty = 0x40
	typeI32   = 0x7f
)

const (
	// stepsPerProbe is the number of loop iterations between two calls of the probe.
	stepsPerProbe = 1 << 13
	// counterIncrement makes a 32-bit counter wrap to 0 after stepsPerProbe additions. Its signed and
	// unsigned LEB128 encodings are equal.
	counterIncrement = 1 << 32 / stepsPerProbe
)

// addMetering returns module with a counter in every loop, which calls the exported function
// probeName once in stepsPerProbe iterations. That function must have no parameters, no side effects and
// one result, and module must import no globals.
//
// A listener on the probe can count steps and end the execution. The call also returns to Go, which
// cannot preempt compiled WebAssembly: without it, a garbage collection would stop all other goroutines
// until the module returns.
func addMetering(module []byte, probeName string) ([]byte, error) {
	reader := codec.NewReader(module)
	output := slices.Clone(reader.ReadFixed(headerBytes))
	var counterIndex, probeIndex []byte
	for len(reader.GetRemaining()) > 0 && reader.Err() == nil {
		id, content := reader.ReadUint8(), reader.ReadBytes()
		section := codec.NewReader(content)
		switch id {
		case sectionGlobal:
			globalCount := section.ReadUvarint()
			counterIndex = binary.AppendUvarint(nil, globalCount)
			const isMutable = 1
			content = slices.Concat(binary.AppendUvarint(nil, globalCount+1), section.GetRemaining(), []byte{typeI32, isMutable, opcodeI32Const, 0, opcodeEnd})
		case sectionExport:
			for range section.ReadCount() {
				if name, _, index := section.ReadBytes(), section.ReadUint8(), section.ReadUvarint(); string(name) == probeName {
					probeIndex = binary.AppendUvarint(nil, index)
				}
			}
		case sectionCode:
			content = insertLoopPrologues(&section, encodeLoopPrologue(counterIndex, probeIndex))
		}
		if err := section.Err(); err != nil {
			return nil, fmt.Errorf("section %d of the module: %w", id, err)
		}
		output = codec.AppendBytes(append(output, id), content)
	}
	if counterIndex == nil || probeIndex == nil {
		return nil, errors.New("the module lacks a global section or the export " + probeName)
	}
	return output, reader.Err()
}

func encodeLoopPrologue(counterIndex, probeIndex []byte) []byte {
	getCounter := append([]byte{opcodeGlobalGet}, counterIndex...)
	return slices.Concat(
		getCounter, binary.AppendUvarint([]byte{opcodeI32Const}, counterIncrement), []byte{opcodeI32Add, opcodeGlobalSet}, counterIndex,
		getCounter, []byte{opcodeI32Eqz, opcodeIf, typeEmpty, opcodeCall}, probeIndex, []byte{opcodeDrop, opcodeEnd},
	)
}

// insertLoopPrologues returns the code section with prologue at the start of every loop.
func insertLoopPrologues(section *codec.Reader, prologue []byte) []byte {
	functionCount := section.ReadUvarint()
	output := binary.AppendUvarint(nil, functionCount)
	var rewritten []byte
	for range functionCount {
		uncopied := removeFontSubsetter(section.ReadBytes())
		body := codec.NewReader(uncopied)
		skipIntegers(&body, 2*body.ReadUvarint()) // The count and the type of each group of locals.
		for rewritten = rewritten[:0]; len(body.GetRemaining()) > 0 && body.Err() == nil; {
			opcode := body.ReadUint8()
			if skipImmediates(&body, opcode); opcode == opcodeLoop {
				rewritten = append(append(rewritten, uncopied[:len(uncopied)-len(body.GetRemaining())]...), prologue...)
				uncopied = body.GetRemaining()
			}
		}
		if body.Err() != nil {
			section.Fail()
		}
		rewritten = append(rewritten, uncopied...)
		output = codec.AppendBytes(output, rewritten)
	}
	return output
}

// skipIntegers skips count LEB128 integers, signed or not.
func skipIntegers(code *codec.Reader, count uint64) {
	for count > 0 {
		if code.ReadUint8() < 0x80 {
			count--
		}
	}
}

// skipImmediates knows WebAssembly 2.0 and exception handling. Any other opcode fails code.
func skipImmediates(code *codec.Reader, opcode byte) {
	switch {
	case opcode >= 0x45 && opcode <= 0xc4, slices.Contains([]byte{0x00, 0x01, 0x05, 0x0a, 0x0b, 0x0f, 0x1a, 0x1b, 0xd1}, opcode):
	case opcode >= 0x20 && opcode <= 0x26, opcode >= 0x3f && opcode <= 0x42, slices.Contains([]byte{0x02, 0x03, 0x04, 0x08, 0x0c, 0x0d, 0x10, 0xd0, 0xd2}, opcode):
		skipIntegers(code, 1)
	case opcode >= 0x28 && opcode <= 0x3e, opcode == 0x11: // Loads, stores and call_indirect.
		skipIntegers(code, 2)
	case opcode == 0x0e: // br_table
		skipIntegers(code, code.ReadUvarint()+1)
	case opcode == 0x1c: // select with types
		skipIntegers(code, code.ReadUvarint())
	case opcode == 0x1f: // try_table: catch clauses of kinds 0 and 1 have a tag before their label.
		skipIntegers(code, 1)
		for range code.ReadCount() {
			skipIntegers(code, 2-uint64(code.ReadUint8()>>1&1))
		}
	case opcode == 0x43: // f32.const
		code.ReadFixed(4)
	case opcode == 0x44: // f64.const
		code.ReadFixed(8)
	case opcode == 0xfc: // Saturating conversions, then bulk memory and table instructions.
		if suffix := code.ReadUvarint(); suffix >= 8 && suffix <= 14 && suffix%2 == 0 {
			skipIntegers(code, 2)
		} else if suffix >= 8 {
			skipIntegers(code, 1)
		}
	case opcode == 0xfd:
		skipVectorImmediates(code)
	default:
		code.Fail()
	}
}

func skipVectorImmediates(code *codec.Reader) {
	switch suffix := code.ReadUvarint(); {
	case suffix <= 11, suffix == 92, suffix == 93: // Loads and stores.
		skipIntegers(code, 2)
	case suffix <= 13: // v128.const and i8x16.shuffle
		code.ReadFixed(16)
	case suffix >= 21 && suffix <= 34: // Lane accesses.
		code.ReadFixed(1)
	case suffix >= 84 && suffix <= 91: // Loads and stores of a lane.
		skipIntegers(code, 3)
	}
}
