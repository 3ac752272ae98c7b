package pdfium

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	_ "unsafe" // For go:linkname.

	_ "github.com/klippa-app/go-pdfium/webassembly" // Links the package of embeddedModule.
	"github.com/klippa-app/go-pdfium/webassembly/imports"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/emscripten"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

// embeddedModule is the build of PDFium in go-pdfium, which does not export it. addMetering needs its bytes.
//
//go:linkname embeddedModule github.com/klippa-app/go-pdfium/internal/pdfium_wasm.Module
var embeddedModule []byte

const (
	probeName = "FPDF_GetLastError"
	// coresPerCompiler leaves cores to the other formats.
	coresPerCompiler = 2
	// bytesPerCompiler is the part of the soft heap limit that one compiler needs.
	bytesPerCompiler = 128 << 20
)

type engine struct {
	runtime wazero.Runtime
	module  wazero.CompiledModule
}

// loadEngine compiles the module once for the process.
var loadEngine = sync.OnceValues(func() (*engine, error) {
	defer debug.FreeOSMemory() // The compiler's heap would otherwise stay resident during the first document.
	metered, err := addMetering(embeddedModule, probeName)
	if err != nil {
		return nil, err
	}
	compilerCount := max(1, min(int64(runtime.GOMAXPROCS(0)/coresPerCompiler), debug.SetMemoryLimit(-1)/bytesPerCompiler))
	ctx := experimental.WithCompilationWorkers(context.Background(), int(compilerCount))
	e := &engine{runtime: wazero.NewRuntimeWithConfig(ctx, newRuntimeConfig().WithCoreFeatures(api.CoreFeaturesV2|experimental.CoreFeaturesExceptionHandling))}
	if _, err = wasi_snapshot_preview1.Instantiate(ctx, e.runtime); err != nil {
		return nil, err
	}
	if e.module, err = e.runtime.CompileModule(experimental.WithFunctionListenerFactory(ctx, experimental.FunctionListenerFactoryFunc(selectListener)), metered); err != nil {
		return nil, err
	}
	exporter, err := emscripten.NewFunctionExporterForModule(e.module)
	if err != nil {
		return nil, err
	}
	builder := e.runtime.NewHostModuleBuilder("env")
	exporter.ExportFunctions(builder)
	imports.NewFunctionExporter().ExportFunctions(builder)
	exportFileWriter(builder)
	_, err = builder.Instantiate(ctx)
	return e, err
})

type instanceKey struct{}

func selectListener(function api.FunctionDefinition) experimental.FunctionListener {
	if names := function.ExportNames(); len(names) == 0 || names[0] != probeName {
		return nil
	}
	return experimental.FunctionListenerFunc(func(ctx context.Context, _ api.Module, _ api.FunctionDefinition, _ []uint64, _ experimental.StackIterator) {
		// wazero returns the value of a panic as the error of the call.
		running := ctx.Value(instanceKey{}).(*instance)
		if running.budget.StepCount -= stepsPerProbe; running.budget.StepCount < 0 {
			panic(ErrLimitExceeded)
		}
		if err := cmp.Or(ctx.Err(), running.memory.growthError); err != nil {
			panic(err)
		}
	})
}

// instance is a running module. After a call has failed, err is set and later calls return 0.
type instance struct {
	ctx       context.Context
	budget    *Budget
	memory    *linearMemory
	module    api.Module
	functions map[string]api.Function
	err       error
	// savedFile is the used part of savedBuffer. Both are nil until saveDecryptedCopy.
	savedFile   []byte
	savedBuffer *spillmemory.Buffer
}

func startInstance(ctx context.Context, budget *Budget) (*instance, error) {
	e, err := loadEngine()
	if err != nil {
		return nil, fmt.Errorf("compile PDFium: %w", err)
	}
	i := &instance{budget: budget, functions: map[string]api.Function{}}
	if i.memory, err = newLinearMemory(ctx, budget.MemoryBytes); err != nil {
		return nil, fmt.Errorf("reserve %d bytes for PDFium: %w", budget.MemoryBytes, err)
	}
	// wazero panics if the allocation of the initial memory fails.
	const pageBytes = 64 << 10
	for _, memory := range e.module.ExportedMemories() {
		if i.memory.Reallocate(uint64(memory.Min()) * pageBytes); i.memory.growthError != nil {
			i.memory.Free()
			return nil, i.memory.growthError
		}
	}
	i.ctx = context.WithValue(ctx, instanceKey{}, i)
	allocator := experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory { return i.memory })
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions()
	if i.module, err = e.runtime.InstantiateModule(experimental.WithMemoryAllocator(i.ctx, allocator), e.module, config); err != nil {
		i.memory.Free()
		return nil, fmt.Errorf("instantiate PDFium: %w", err)
	}
	i.callFunction("_initialize")
	i.callFunction("FPDF_InitLibrary")
	return i, nil
}

// callFunction returns the 32-bit result of an exported function, or 0 if it has none.
func (i *instance) callFunction(name string, arguments ...uint64) uint64 {
	if i.err != nil {
		return 0
	}
	if i.functions[name] == nil {
		i.functions[name] = i.module.ExportedFunction(name)
	}
	var results []uint64
	if results, i.err = i.functions[name].Call(i.ctx, arguments...); i.err != nil || len(results) == 0 {
		return 0
	}
	return uint64(uint32(results[0]))
}
