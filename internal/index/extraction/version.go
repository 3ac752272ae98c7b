package extraction

// Version identifies the mapping from bodies to text: the rules of this package, whose number a change
// to them or to a limit must increment, and the parsers. A test compares the modules with go.mod.
const Version = "extraction 9, " + parserModules

const parserModules = "github.com/emersion/go-message v0.18.2, github.com/klippa-app/go-pdfium v1.22.0, golang.org/x/image v0.48.0, golang.org/x/net v0.63.0"
