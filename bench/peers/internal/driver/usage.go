package driver

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const (
	ticksPerSecond        = 100
	maxSampleAttemptCount = 5
	sectorBytes           = 512
	// writtenSectorsField is an index into the stat file of a block device.
	writtenSectorsField = 6
)

// Servers identifies the local processes and the disk whose costs are reported. It needs Linux.
type Servers struct {
	pids      []int
	directory string
}

// RegisterFlags adds the flags that set s.
func (s *Servers) RegisterFlags(flags *pflag.FlagSet) {
	flags.IntSliceVar(&s.pids, "server-pids", nil, "report the CPU time of these processes and their children")
	flags.StringVar(&s.directory, "server-directory", "", "report the bytes written to the block device of this `DIRECTORY`")
}

// ReadUsage returns the CPU time and the disk bytes of all servers, as one node with id 0.
//
// The disk bytes are those of the whole device. A process's own write_bytes counter grows by a whole
// page cache folio for each synced write, which is up to 1 MiB in PostgreSQL's WAL.
func (s *Servers) ReadUsage() (usage workload.NodeStatus, err error) {
	for _, pid := range s.pids {
		var tickCount int
		for range maxSampleAttemptCount {
			if tickCount, err = readProcessTreeTicks(pid); err == nil {
				break
			}
		}
		if err != nil {
			return usage, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
		}
		usage.CPUSeconds += float64(tickCount) / ticksPerSecond
	}
	if s.directory != "" {
		usage.DiskBytes, err = readDeviceWriteBytes(s.directory)
	}
	return usage, err
}

// readProcessTreeTicks returns the CPU time of process pid and of its children, running or exited.
func readProcessTreeTicks(pid int) (tickCount int, err error) {
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, pid))
	if err != nil {
		return 0, err
	}
	// The parent is read first. A child that it reaps later moves its time to the parent, and then
	// fails its own read, so no child is counted twice or omitted.
	for _, field := range append([]string{strconv.Itoa(pid)}, strings.Fields(string(children))...) {
		memberPID, err := strconv.Atoi(field)
		if err != nil {
			return 0, err
		}
		process, err := procfs.NewProc(memberPID)
		if err != nil {
			return 0, err
		}
		times, err := process.Stat()
		if err != nil {
			return 0, err
		}
		tickCount += int(times.UTime+times.STime) + times.CUTime + times.CSTime
	}
	return tickCount, nil
}

// readDeviceWriteBytes returns 0 if directory is not on a block device.
func readDeviceWriteBytes(directory string) (uint64, error) {
	var info unix.Stat_t
	if err := unix.Stat(directory, &info); err != nil {
		return 0, fmt.Errorf("stat %s: %w", directory, err)
	}
	device := uint64(info.Dev) //nolint:unconvert // Dev is an int32 on macOS.
	path := fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device))
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(text))
	if len(fields) <= writtenSectorsField {
		return 0, fmt.Errorf("%s has only %d fields", path, len(fields))
	}
	sectorCount, err := strconv.ParseUint(fields[writtenSectorsField], 10, 64)
	return sectorCount * sectorBytes, err
}
