package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// objectJSON is the output of stat, and an element of `entries` in the output of ls.
type objectJSON struct {
	Key         string            `json:"key"`
	Size        int64             `json:"size"`
	SHA256      string            `json:"sha256"`
	Version     uint64            `json:"version"`
	ContentType string            `json:"content_type"`
	Metadata    map[string]string `json:"metadata,omitempty"`
	// TextIndex is set only by stat.
	TextIndex string `json:"text_index,omitempty"`
}

func newObjectJSON(info quire.ObjectInfo) objectJSON {
	return objectJSON{
		Key: info.Key, Size: info.Size, SHA256: hex.EncodeToString(info.SHA256[:]), Version: info.Version,
		ContentType: info.ContentType, Metadata: info.Metadata,
	}
}

func newJSONEncoder(writer io.Writer) *json.Encoder {
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder
}

func (inv *invocation) printJSON(value any) error {
	return newJSONEncoder(inv.stdout).Encode(value)
}

// printResult prints value with --json, and otherwise the formatted text and a newline.
func (inv *invocation) printResult(value any, format string, arguments ...any) error {
	if inv.isJSON {
		return inv.printJSON(value)
	}
	_, err := fmt.Fprintf(inv.stdout, format+"\n", arguments...)
	return err
}

// printCommit prints the result of a one-write transaction.
func (inv *invocation) printCommit(result quire.Result) error {
	output := struct {
		Version uint64 `json:"version"`
		ID      string `json:"id"`
	}{result.Version, result.ID}
	return inv.printResult(output, "Committed at version %d", result.Version)
}

func isUnsafeToPrint(character rune) bool {
	return character == utf8.RuneError || !strconv.IsGraphic(character)
}

// escapeText returns text unchanged if a terminal shows it faithfully on one line, and otherwise as
// a Go string literal. Output that starts with a double quote is therefore always a literal.
func escapeText(text string) string {
	if strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, isUnsafeToPrint) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// escapeMessage escapes the control characters in message, except for newlines and tabs.
func escapeMessage(message string) string {
	var escaped strings.Builder
	for _, character := range message {
		if character != '\n' && character != '\t' && isUnsafeToPrint(character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToGraphic(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

var shellSafePattern = regexp.MustCompile(`^[\w./:@%+=,-]+$`)

// quoteForShell returns text as one word of a POSIX shell command.
func quoteForShell(text string) string {
	if shellSafePattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// formatBytes returns byteCount in decimal units, such as "1.5 MB".
func formatBytes(byteCount int64) string { return progress.FormatBytes(byteCount) }

// formatCount returns count followed by noun, in the plural unless count is 1.
func formatCount[Count int | int64](count Count, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
