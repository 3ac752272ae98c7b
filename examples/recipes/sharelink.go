package recipes

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

const shareDirectory = ".shares/"

// sharePattern captures the expiry in the key of a shared copy.
var sharePattern = regexp.MustCompile(`^[^/]+/` + regexp.QuoteMeta(shareDirectory) + `([^/]+)/[A-Z2-7]{26,}/[^/]+$`)

// CreateShareLink copies the object at key, without its body, to TENANT/.shares/EXPIRY/RANDOM/NAME, and returns that key as
// a URL path. The link keeps this content if key changes. Deleting the copy, or the tenant, revokes it.
func CreateShareLink(ctx context.Context, client *quire.Client, key string, lifetime time.Duration) (urlPath string, err error) {
	tenant, _, _ := strings.Cut(key, "/")
	copyKey := tenant + "/" + shareDirectory + time.Now().Add(lifetime).UTC().Format(keyTimeLayout) + "/" + rand.Text() + "/" + path.Base(key)
	_, err = client.Copy(ctx, key, copyKey)
	return (&url.URL{Path: "/" + copyKey}).EscapedPath(), err
}

// NewShareHandler serves the links without authentication. client needs a read-only token for the tenants.
func NewShareHandler(client *quire.Client) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		key := strings.TrimPrefix(request.URL.Path, "/")
		if match := sharePattern.FindStringSubmatch(key); match == nil || match[1] < time.Now().UTC().Format(keyTimeLayout) {
			http.NotFound(writer, request)
			return
		}
		body, err := client.Open(request.Context(), key)
		if errors.Is(err, quire.ErrNotFound) || errors.Is(err, quire.ErrInvalidArgument) {
			http.NotFound(writer, request)
			return
		} else if err != nil {
			http.Error(writer, "the store is unavailable", http.StatusServiceUnavailable)
			return
		}
		defer body.Close()
		// A browser must not render a user's HTML in the application's origin.
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(key)}))
		writer.Header().Set("Content-Length", strconv.FormatInt(body.Info.Size, 10))
		_, _ = io.Copy(writer, body) // The receiver detects a short body by Content-Length.
	}
}
