package pdfium

import (
	"context"
	"errors"
	"strings"
)

// Errors that are a function of the file. Any other error of VisitPages is transient.
var (
	ErrDamaged       = errors.New("the PDF file is malformed")
	ErrEncrypted     = errors.New("the PDF file needs a password")
	ErrLimitExceeded = errors.New("the PDF file exceeds the step or memory budget")
)

// Results of FPDF_GetLastError.
const (
	errorPassword = 4
	errorSecurity = 5
)

// Budget bounds the work of VisitPages.
type Budget struct {
	// StepCount is the number of loop iterations that remain. VisitPages lowers it.
	StepCount int64
	// MemoryBytes includes a copy of the file. It must cover the initial memory of the module.
	MemoryBytes int
}

// LineEndHyphen stands in the text of a page for a hyphen between letters, and the line break after it.
// It also replaces a line break that may lie within a rotated word.
const LineEndHyphen = '\ufffe'

// CommentEnd separates a comment from the other lines of Page.Annotations.
const CommentEnd = "\f"

// Page is the text of one page.
type Page struct {
	Text string
	// DisplacedLines repeats, in the order of their positions, the lines and paragraphs whose words Text splits or reorders.
	DisplacedLines []string
	// Annotations has a line for each form value and each comment. CommentEnd surrounds that of a comment.
	Annotations string
	// HasOmission is set if the page may display words that Text and Annotations lack. It is also set
	// if the file has attachments or an XFA form, or is encrypted and has an invalid cross-reference table.
	HasOmission bool
}

// VisitPages calls visit with each page of file, until visit returns false. decryptedFile is nil unless
// file is encrypted with an empty user password. Its streams have the compressed data of file. It is empty
// if only the copy exceeds the budget, and is valid until release, which the caller also calls after an error.
func VisitPages(ctx context.Context, file []byte, budget *Budget, visit func(Page) bool) (decryptedFile []byte, release func(), err error) {
	i, err := startInstance(ctx, budget)
	if err != nil {
		return nil, func() {}, err
	}
	defer func() { _ = i.module.Close(ctx) }()
	err = i.visitPages(file, visit)
	switch isOverBudget := budget.StepCount < 0 || i.memory.isExhausted; {
	case ctx.Err() != nil:
		err = ctx.Err()
	case i.memory.growthError != nil:
		err = i.memory.growthError
	case isOverBudget && i.savedFile != nil:
		i.savedFile, err = []byte{}, nil
	case isOverBudget:
		err = ErrLimitExceeded
	case i.err != nil:
		err = ErrDamaged
	}
	return i.savedFile, i.releaseSavedFile, err
}

func (i *instance) visitPages(file []byte, visit func(Page) bool) error {
	address := i.callFunction("malloc", uint64(len(file)))
	if address == 0 || !i.module.Memory().Write(uint32(address), file) {
		return ErrLimitExceeded
	}
	document := i.callFunction("FPDF_LoadMemDocument", address, uint64(len(file)), 0)
	if document == 0 {
		if code := i.callFunction("FPDF_GetLastError"); code == errorPassword || code == errorSecurity {
			return ErrEncrypted
		}
		return ErrDamaged
	}
	formType := i.callFunction("FPDF_GetFormType", document)
	hasOmission := formType == formTypeXFA || i.callFunction("FPDFDoc_GetAttachmentCount", document) > 0
	isEncrypted := int32(i.callFunction("FPDF_GetSecurityHandlerRevision", document)) >= 0
	hasOmission = hasOmission || isEncrypted && i.callFunction("FPDF_DocumentHasValidCrossReferenceTable", document) == 0
	var form uint64
	if formType != formTypeNone {
		form = i.openForm(document)
	}
	for pageIndex := range i.callFunction("FPDF_GetPageCount", document) {
		page := i.callFunction("FPDF_LoadPage", document, pageIndex)
		if page == 0 {
			return ErrDamaged
		}
		textPage := i.callFunction("FPDFText_LoadPage", page)
		result := i.readText(textPage)
		result.HasOmission = result.HasOmission || hasOmission || strings.ContainsFunc(result.Text, isRightToLeftMark) || i.hasUnmappedText(textPage) ||
			i.isPictureOfText(page, result.Text)
		if i.readAnnotations(form, page, &result); !visit(result) {
			return nil
		}
		i.callFunction("FPDFText_ClosePage", textPage)
		i.callFunction("FPDF_ClosePage", page)
	}
	if isEncrypted && i.err == nil && !i.memory.isExhausted {
		return i.saveDecryptedCopy(document)
	}
	return nil
}
