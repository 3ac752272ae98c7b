package progress

import (
	"fmt"
	"strings"
	"time"
)

const (
	barColumnCount = 20
	// objectCostBytes is the number of body bytes that take about as long as one more object.
	objectCostBytes = 4 << 10
)

// FormatBytes returns byteCount in decimal units, such as "1.5 MB".
func FormatBytes(byteCount int64) string {
	value, unit := float64(byteCount), ""
	for _, nextUnit := range []string{"kB", "MB", "GB", "TB"} {
		if value < 1000 {
			break
		}
		value, unit = value/1000, nextUnit
	}
	if unit == "" {
		return fmt.Sprintf("%d B", byteCount)
	}
	return fmt.Sprintf("%.1f %s", value, unit)
}

// formatLine returns as many fields as fit into fewer than columnCount columns.
func (c *Counters) formatLine(columnCount int) string {
	current := c.phase.Load()
	if current == nil {
		return ""
	}
	line := ""
	for _, field := range append([]string{current.verb}, c.formatFields(time.Since(current.startTime))...) {
		if extended := strings.TrimLeft(line+"  "+field, " "); len(extended) < columnCount {
			line = extended
		}
	}
	return line
}

// formatFields returns the fields in descending order of importance.
func (c *Counters) formatFields(elapsed time.Duration) []string {
	doneObjects, doneBytes := c.DoneObjects.Load(), c.DoneBytes.Load()
	totalObjects, totalBytes := c.TotalObjects.Load(), c.TotalBytes.Load()
	var fields []string
	bytesField, objectsField := FormatBytes(doneBytes), fmt.Sprintf("%d objects", doneObjects)
	if total := totalBytes + objectCostBytes*totalObjects; total > 0 {
		fraction := min(1, float64(doneBytes+objectCostBytes*doneObjects)/float64(total))
		fields = append(fields, fmt.Sprintf("[%-*s] %3d%%", barColumnCount, strings.Repeat("=", int(fraction*barColumnCount)), int(100*fraction)))
		if fraction > 0 && elapsed >= time.Second {
			remaining := time.Duration(float64(elapsed) * min((1-fraction)/fraction, 1e4))
			fields = append(fields, remaining.Round(time.Second).String()+" left")
		}
		bytesField += " of " + FormatBytes(totalBytes)
		objectsField = fmt.Sprintf("%d of %d objects", doneObjects, totalObjects)
	}
	fields = append(fields, bytesField)
	if doneObjects+totalObjects > 0 {
		fields = append(fields, objectsField)
	}
	if elapsed >= time.Second {
		fields = append(fields, FormatBytes(int64(float64(doneBytes)/elapsed.Seconds()))+"/s")
	}
	return fields
}
