package analysis

import (
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
)

func TestOnlyUTF8CountsAsDecodedWithoutACharset(t *testing.T) {
	for charset, texts := range map[encoding.Encoding][]string{
		charmap.Windows1252: {"Zürich", "„Größe“ – 5 m³, 20 °C", "don’t pay £5 or €6…", "Très bien, à bientôt", "¿Qué año? Nº 5", "Blåbær og øl", "São João, ação", "Acme™ ©2020"},
		charmap.Windows1250: {"Łukasz", "żona", "już?", "są", "był", "środa", "Kovač", "Petrović", "Dvořák", "Plzeň", "město", "Bucureşti", "ţara", "ľudia"},
		charmap.Windows1254: {"İzmir", "ışık", "dağ", "Şule"},
		charmap.Windows1257: {"Šiauliai", "mežs"},
		charmap.ISO8859_2:   {"Śląsk", "środa", "žena"},
		charmap.Macintosh:   {"Zürich", "Köln", "Gerät", "café", "Málaga", "français", "María"},
		charmap.CodePage850: {"Zürich", "Gerät", "café", "año"},
		unicode.UTF8:        {"María", "Łukasz", "東京"},
		japanese.ISO2022JP:  {"東京"},
	} {
		for _, text := range texts {
			body, err := charset.NewEncoder().String(text)
			if err != nil {
				t.Fatal(err)
			}
			decoded, err := io.ReadAll(NewDecodingReader(strings.NewReader(body), ""))
			if actual, expected := (&Batch{Text: decoded}).HasUndecodedText(), charset != unicode.UTF8; err != nil || actual != expected {
				t.Errorf("%q in %v: HasUndecodedText is %t with error %v, expected %t", text, charset, actual, err, expected)
			}
		}
	}
}
