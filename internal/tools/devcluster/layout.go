package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// MaxNodeCount is the largest supported Options.NodeCount.
	MaxNodeCount = 200
	// DefaultNodeCount applies to a new cluster whose Options.NodeCount is 0.
	DefaultNodeCount = 3

	layoutFileName      = "layout.json"
	layoutFormatVersion = 1
	maxPort             = 65535
)

// ErrInvalidOptions is wrapped by errors about Options that are out of range or that contradict
// the cluster that the directory already holds.
var ErrInvalidOptions = errors.New("invalid cluster options")

// layout is the part of a cluster's configuration that later starts must repeat.
type layout struct {
	FormatVersion int  `json:"format_version"`
	NodeCount     int  `json:"node_count"`
	BasePort      int  `json:"base_port"`
	IsInitialized bool `json:"is_initialized"`
}

// resolveLayout returns the layout stored in options.Directory, or a new one if no node has data.
// Its ports are free. Each is probed only once, because a concurrent fork keeps the probe's socket open until its exec.
func resolveLayout(options Options) (layout, error) {
	stored, err := readLayout(options.Directory)
	if err != nil {
		return layout{}, err
	}
	if !hasNodeData(options.Directory, stored.NodeCount) {
		return newLayout(options)
	}
	if options.NodeCount != 0 && options.NodeCount != stored.NodeCount {
		return layout{}, fmt.Errorf("%w: %s holds a %d-node cluster, which --nodes %d cannot resize; omit --nodes to reuse it, or choose another --dir",
			ErrInvalidOptions, options.Directory, stored.NodeCount, options.NodeCount)
	}
	if options.BasePort != 0 && options.BasePort != stored.BasePort {
		return layout{}, fmt.Errorf("%w: %s holds a cluster on ports from %d, which --port %d cannot move; omit --port to reuse it, or choose another --dir",
			ErrInvalidOptions, options.Directory, stored.BasePort, options.BasePort)
	}
	return stored, stored.checkPorts()
}

func (l layout) checkPorts() error {
	if err := checkPortsFree(l.BasePort, l.NodeCount); err != nil {
		return fmt.Errorf("%w; stop the process that uses the port, or start a new cluster with another --port", err)
	}
	return nil
}

func newLayout(options Options) (layout, error) {
	result := layout{
		FormatVersion: layoutFormatVersion,
		NodeCount:     cmp.Or(options.NodeCount, DefaultNodeCount),
		BasePort:      cmp.Or(options.BasePort, options.DefaultBasePort),
	}
	var err error
	switch {
	case result.BasePort == 0:
		result.BasePort, err = FindFreePorts(result.NodeCount)
	case result.BasePort < 0 || result.BasePort > maxPort-result.NodeCount+1:
		err = fmt.Errorf("%w: %d ports from %d do not fit in 1 to %d", ErrInvalidOptions, result.NodeCount, result.BasePort, maxPort)
	default:
		err = result.checkPorts()
	}
	return result, err
}

// readLayout returns the zero layout if directory has none.
func readLayout(directory string) (layout, error) {
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{}, nil
	}
	if err != nil {
		return layout{}, err
	}
	var stored layout
	if err := json.Unmarshal(content, &stored); err != nil {
		return layout{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if stored.FormatVersion != layoutFormatVersion || stored.NodeCount < 1 || stored.NodeCount > MaxNodeCount {
		return layout{}, fmt.Errorf("%s has format_version %d and node_count %d; expected %d and 1 to %d",
			path, stored.FormatVersion, stored.NodeCount, layoutFormatVersion, MaxNodeCount)
	}
	return stored, nil
}

func hasNodeData(directory string, nodeCount int) bool {
	for index := range nodeCount {
		if entries, _ := os.ReadDir(filepath.Join(directory, getNodeName(index))); len(entries) > 0 {
			return true
		}
	}
	return false
}

func getNodeName(index int) string { return fmt.Sprintf("node-%d", index+1) }

// writeJSONFile replaces path atomically and durably, so that a reader never sees part of it.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
