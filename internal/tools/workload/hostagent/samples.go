package hostagent

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// sampleHeader names the columns. All but time and available_mib are cumulative. CPU times are sums over the cores.
const sampleHeader = "time user_ms kernel_ms iowait_ms steal_ms idle_ms disk_busy_ms disk_read_kib disk_write_kib " +
	"sent_packets sent_kib received_packets received_kib tcp_retransmits available_mib"

// WriteSamples writes a header, and then one line of this host's counters in each second until ctx ends.
// It counts the traffic of the interface called interfaceName, or of all if that is empty.
func WriteSamples(ctx context.Context, output io.Writer, interfaceName string) error {
	_, err := fmt.Fprintln(output, sampleHeader)
	for err == nil && lifetime.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) {
		err = writeSample(output, interfaceName)
	}
	return err
}

func writeSample(output io.Writer, interfaceName string) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	cpu, _, traffic, err := readTotals(filesystem, interfaceName)
	if err != nil {
		return err
	}
	disk := readBusiestDisk()
	var retransmitCount, availableKiB float64
	if process, err := filesystem.Self(); err == nil {
		if protocols, err := process.Snmp(); err == nil && protocols.RetransSegs != nil {
			retransmitCount = *protocols.RetransSegs
		}
	}
	if memory, err := filesystem.Meminfo(); err == nil && memory.MemAvailable != nil {
		availableKiB = float64(*memory.MemAvailable)
	}
	const sectorsPerKiB = 2
	_, err = fmt.Fprintf(output, "%.2f %.0f %.0f %.0f %.0f %.0f %d %d %d %d %d %d %d %.0f %.0f\n", float64(time.Now().UnixMilli())/1000,
		1000*(cpu.User+cpu.Nice), 1000*(cpu.System+cpu.IRQ+cpu.SoftIRQ), 1000*cpu.Iowait, 1000*cpu.Steal, 1000*cpu.Idle,
		disk.IOsTotalTicks, disk.ReadSectors/sectorsPerKiB, disk.WriteSectors/sectorsPerKiB,
		traffic.TxPackets, traffic.TxBytes>>10, traffic.RxPackets, traffic.RxBytes>>10, retransmitCount, availableKiB/1024)
	return err
}

// readBusiestDisk returns the counters of the block device that has written the most, or zeros if there is none.
// A sum would count a write again for each partition and loop device that it passes.
func readBusiestDisk() (busiest blockdevice.IOStats) {
	filesystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return busiest
	}
	devices, _ := filesystem.ProcDiskstats() // A container may hide the file.
	for _, device := range devices {
		if device.WriteSectors > busiest.WriteSectors {
			busiest = device.IOStats
		}
	}
	return busiest
}
