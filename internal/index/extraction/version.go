package extraction

// Version identifies the mapping from bodies to text. An index with another Version is rebuilt.
const Version = "extraction " + sourceDigest + ", " + parserModules

// sourceDigest covers the code that turns a body into terms. TestVersionCoversTheSource fails and prints
// the new value after any change to that code other than to comments and white space.
const sourceDigest = "7969b546c57f96c3"

// A test compares parserModules with go.mod.
const parserModules = "github.com/emersion/go-message v0.18.2, github.com/klippa-app/go-pdfium v1.22.0, " +
	"golang.org/x/image v0.48.0, golang.org/x/net v0.63.0, golang.org/x/text v0.44.0"
