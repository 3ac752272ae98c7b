package faulttest

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const modulePath = "github.com/palisade-docs/quire"

// allowedWallClockUses maps each file, or FILE:DECLARATION, that may use wall-clock time to its purpose.
var allowedWallClockUses = map[string]string{
	"retention.go":           "reports a commit time",
	"tokens.go:convertToken": "reports the commit time of an expiry",
	"internal/tools/s3gateway/versionindex.go:formatPromotion":   "keeps the change time of a promoted version",
	"internal/tools/s3gateway/versionindex.go:newObjectVersion":  "keeps the change time of a promoted version",
	"internal/tools/s3gateway/versionlist.go:readCurrentObjects": "reports the change time",
	"internal/tools/s3gateway/versionlist.go:writeVersion":       "reports the change time",
	"internal/tools/s3gateway/versionread.go:findReadVersion":    "reports the time of a delete marker",
	"objectversions.go":                          "sends and reports commit times",
	"internal/data/retention/table.go":           "formats a commit time",
	"internal/gateway/historyservice/service.go": "reports the change time",

	"internal/gateway/historyservice/purgeddates.go": "groups the date records of purged objects",

	"internal/gateway/publicapi/retention.go": "parses a stated commit time",

	"decode.go":  "reports the write time",
	"history.go": "reports the time of a version gap",
	"internal/cluster/controller/versiongap.go":  "records the time of a version gap",
	"internal/gateway/restoredattributes.go":     "sets a stated change time",
	"internal/gateway/writedigest/digest.go":     "digests the stated times",
	"options.go":                                 "accepts a stated write time",
	"overlay.go":                                 "reports a stated write time",
	"watch.go":                                   "reports the commit time",
	"write.go":                                   "sends a stated write time",
	"internal/rpc/auth/clusterkey.go":            "makes certificates valid from 1970 through 9999",
	"internal/base/clock/clock.go":               "ends leases early after a suspend",
	"internal/base/lifetime/tick.go:tickEpoch":   "chooses the phase of periodic work, once at the start",
	"internal/gateway/read.go":                   "reports the write time",
	"internal/gateway/writes.go":                 "accepts a stated write time",
	"internal/gateway/changetime.go":             "sets the write time and the change time",
	"internal/base/object/descriptor.go":         "encodes the write time",
	"internal/index/extraction/displayformat.go": "formats a date that a document stores",
	"internal/index/extraction/numberformat.go":  "formats a date that a spreadsheet stores",
	"internal/tools/s3gateway/bucketlist.go":     "reports a constant creation date",
	"internal/tools/s3gateway/lastmodified.go":   "compares the change time with a date that the request states",
	"internal/tools/s3gateway/authenticate.go":   "checks the date that a presigned URL states",
	"internal/tools/s3gateway/daterecords.go":    "records the dates that responses state, for date conditions",
	"internal/tools/s3gateway/dateperiods.go":    "records the periods of the dates that responses state, for date conditions",
	"internal/base/keyspace/dateperiods.go":      "computes the period of a date, for date conditions",
	"internal/base/daterecord/daterecord.go":     "encodes the dates that responses state, for date conditions",
	"internal/tools/s3gateway/documents.go":      "formats dates",
	"internal/tools/s3gateway/historystart.go":   "compares dates with those of the versions that a restore has dropped",
	"internal/tools/s3gateway/multipart.go":      "orders the ids of one key's uploads for their listing",
	"internal/tools/s3gateway/multipartlist.go":  "reports the write time",
	"internal/tools/s3gateway/read.go":           "reports the change time",
	"internal/tools/s3gateway/repeatedtimes.go":  "evaluates date conditions",
	"repeatedtimes.go":                           "reports repeated times",
	"internal/cluster/statistics/history.go":     "labels samples for display",

	"internal/cluster/membership/legacyend.go:findLastWriteMs": "bounds the change times of an earlier release, for date conditions",

	"internal/base/tracing/call.go:EncodeReport": "reports the start time of a request, for the display of its spans",
	"internal/base/tracing/call.go:AddCall":      "aligns the spans of a server with those of its caller, within the duration of the call",

	"audit.go:ListAdminActions":                         "sends and reports commit times",
	"audit.go:loadWrites":                               "sends and reports commit times",
	"internal/index/bindings/encoding.go:appendBinding": "encodes the write time",
	"internal/index/bindings/encoding.go:readBinding":   "encodes the write time",
	"internal/index/bindings/leaf.go:appendEntry":       "encodes the write time",
	"internal/index/bindings/leaf.go:decodeBinding":     "encodes the write time",
	"internal/index/builder/bind.go:addChange":          "indexes the write time",
	"internal/index/builder/restore.go:bindEntry":       "indexes the write time",
	"internal/index/query/coordinator.go:buildResponse": "reports the write time",
	"internal/index/query/entryfilter.go:evaluateEntry": "compares the write time with a stated one",
	"internal/index/query/order.go:rankMatch":           "orders hits by their write time",
	"internal/index/query/order.go:newHit":              "orders hits by their write time",
	"internal/index/query/order.go:newHitCollector":     "orders hits by their write time",
	"internal/index/query/order.go:selectBestHits":      "orders hits by their write time",
	"search.go:convertSearchResponse":                   "reports the write time",
	"searchfilter.go:roundUpToUnixMs":                   "sends a stated time",
}

// monotonicMethods are the methods of time.Time that use and keep its monotonic reading.
var monotonicMethods = []string{"Add", "After", "Before", "Compare", "Equal", "IsZero", "Sub"}

// isWallClockUse reports whether used reads wall-clock time, or returns a time without a monotonic reading.
func isWallClockUse(used types.Object) bool {
	function, isFunction := used.(*types.Func)
	if !isFunction {
		return slices.Contains([]string{"WriteTimeMs", "WriteTime", "ChangeTimeMs", "ChangeTime"}, used.Name())
	}
	name := function.FullName()
	if method, isMethod := strings.CutPrefix(strings.Replace(name, "*", "", 1), "(time.Time)."); isMethod {
		return !slices.Contains(monotonicMethods, method)
	}
	return slices.Contains([]string{"time.Date", "time.Parse", "time.ParseInLocation", "(io/fs.FileInfo).ModTime"}, name) ||
		strings.HasPrefix(name, "time.Unix") || strings.Contains(name, "timestamppb.") || used.Name() == "GetWriteTimeMs" || used.Name() == "GetChangeTimeMs"
}

// findDeclarationName returns the name of the top-level function or variable at position.
func findDeclarationName(files []*ast.File, position token.Pos) string {
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if position < node.Pos() || position >= node.End() {
				continue
			}
			switch node := node.(type) {
			case *ast.FuncDecl:
				return node.Name.Name
			case *ast.ValueSpec:
				return node.Names[0].Name
			}
		}
	}
	return ""
}

// A process cannot step its wall clock. Timers and the differences of time.Now values use the
// monotonic clock, so a step has no effect on code that makes no other use of a time.
func TestNoDecisionUsesTheWallClock(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles", modulePath, modulePath+"/internal/node", modulePath+"/internal/tools/s3gateway").Output()
	if err != nil {
		t.Fatal(err)
	}
	fileSet, exportFiles, unusedFiles := token.NewFileSet(), map[string]string{}, maps.Clone(allowedWallClockUses)
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportFiles[importPath]) })}
	// Each package is listed after its imports.
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		exportFiles[listed.ImportPath] = listed.Export
		directory, isInModule := strings.CutPrefix(listed.ImportPath+"/", modulePath+"/")
		if !isInModule {
			continue
		}
		var files []*ast.File
		for _, name := range listed.GoFiles {
			file, err := parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, file)
		}
		info := &types.Info{Uses: map[*ast.Ident]types.Object{}}
		if _, err := config.Check(listed.ImportPath, fileSet, files, info); err != nil {
			t.Fatal(err)
		}
		for identifier, used := range info.Uses {
			position := fileSet.Position(identifier.Pos())
			name := path.Join(directory, filepath.Base(position.Filename))
			if strings.HasSuffix(name, ".pb.go") || !isWallClockUse(used) {
				continue
			}
			if allowedWallClockUses[name] == "" {
				name += ":" + findDeclarationName(files, identifier.Pos())
			}
			if delete(unusedFiles, name); allowedWallClockUses[name] == "" {
				t.Errorf("%s:%d: %s depends on the wall clock; use durations or log time", name, position.Line, used.Name())
			}
		}
	}
	for name := range unusedFiles {
		t.Errorf("%s is in allowedWallClockUses, but has no such use", name)
	}
}
