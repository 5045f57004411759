package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/mipic/haystore/client"
	"github.com/mipic/haystore/internal/testing/fakegateway"
)

var (
	firstID, secondID = fakegateway.FormatID(1, nil), fakegateway.FormatID(2, nil)
	expandIDs         = strings.NewReplacer("$1", firstID, "$2", secondID, "$U", strings.ToUpper(secondID)).Replace
)

func requireEntries(t *testing.T, text, firstPath, secondPath string) {
	entries, err := ReadList(strings.NewReader(text))
	require.NoError(t, err, "%q", text)
	var rows [][2]string
	for _, entry := range entries {
		rows = append(rows, [2]string{entry.Path, string(entry.ID)})
	}
	require.Equal(t, [][2]string{{firstPath, firstID}, {secondPath, secondID}}, rows, "%q", text)
}

func TestReadListOfIDs(t *testing.T) {
	for _, text := range []string{
		"$1\n$2", "\ufeff$1\r\n\r\n$U\r\n", "$1\r$2\r", "  \"$1\",\n '$2' \n", "“$1”\n=\"$2\"\n", "$1\n# $1\n$2\n",
		"To delete\n\nObject ID\n$1\n$2\n", "$1;;\n;;\n$2;;\n", "id,size\n$1,5\n$2,6\n",
		"http://host:1/v1/objects/$1.jpg?expires=1\n/v1/objects/$2\n",
	} {
		requireEntries(t, expandIDs(text), "", "")
	}
}

func TestReadManifest(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandIDs("path\tid\r\né\t$1\r\nb,c\t$2\r\n"))
	require.NoError(t, err)
	for _, text := range []string{
		utf16, "path,id\né,$1\n\"b,c\",$2\n", "é,$1\n\"b,c\",$2\n", "sep=;\nPath;ID\né;$1\nb,c;$2\n",
		"Export,,\n,,\nID, Size, File name\n$1, 1, é\n$2, 2, \"b,c\"\n", "path,id\né,$1\npath,id\n\"b,c\",$2\n",
	} {
		requireEntries(t, expandIDs(text), "é", "b,c")
	}
}

func TestReadListNeverSkipsADamagedRow(t *testing.T) {
	for text, expected := range map[string]string{
		firstID[:30] + "\n$2\n":   "line 1: invalid object ID",
		"$1\n\nnonsense\n":        `line 3: invalid object ID: "nonsense"`,
		"path;id\na;$1\nb;\n":     "line 3",
		"$1,$2\n":                 "several IDs",
		"$1 $2\n":                 "line 1",
		"id,path\n$1,\"a\n$2,b\n": "close its quote",
		"a shopping list\nmilk\n": "no row has an object ID",
	} {
		_, err := ReadList(strings.NewReader(expandIDs(text)))
		require.ErrorContains(t, err, expected, "%q", text)
	}
}

func FuzzReadList(f *testing.F) {
	f.Add(expandIDs("path,id\n\"a\",$1\n"))
	f.Add(expandIDs("\ufeffTitle\r\n$1;x\r\n"))
	f.Fuzz(func(t *testing.T, text string) {
		entries, _ := ReadList(strings.NewReader(text))
		for _, entry := range entries {
			id, err := client.ParseID(string(entry.ID))
			require.NoError(t, err)
			require.Equal(t, entry.ID, id)
		}
	})
}

func FuzzManifestRoundTrip(f *testing.F) {
	f.Add("a/b c.jpg")
	f.Add(" #\"")
	f.Fuzz(func(t *testing.T, path string) {
		if checkManifestPath(path) != nil {
			return
		}
		var text strings.Builder
		manifest, err := NewManifest(&text)
		require.NoError(t, err)
		require.NoError(t, manifest.addEntry(Entry{Path: path, ID: client.ID(firstID)}))
		entries, err := ReadList(strings.NewReader(text.String()))
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.Contains(t, []string{path, "./" + path}, entries[0].Path)
	})
}

func TestReadListRefusesAmbiguousRows(t *testing.T) {
	const url = "http://host/v1/objects/"
	for text, expected := range map[string]string{
		"ticket,id\n#1001,$1\n":                `line 2: the row starts with "#"`,
		"#1001 $1\n":                           `line 1: the row starts with "#"`,
		"ids\n$1,$2\n":                         "line 2: the row has several IDs",
		"id,url\n$1," + url + "$2\n":           "line 2: the row has several IDs",
		"note,id,duplicate_of\n$1,$2\n":        "line 2: the row has several IDs",
		url + "$1?v=1\t" + url + "$2?v=1\n":    "line 1: the row has several IDs",
		url + "$1?v=1 " + url + "$2\n":         "line 1: invalid object ID",
		url + "$1?also=$2\n":                   "line 1: invalid object ID",
		"$1,see $2\n":                          "line 1: the row has several IDs",
		"id,duplicate_of\n," + url + "$2\n":    `line 2: column "id"`,
		"photo,duplicate_of\n," + url + "$2\n": "line 2: column 2 has an ID",
		"$1,NULL\nNULL,$2\n":                   "line 2: the ID is in column 2",
		"path,id\na,$1\nb,$1;" + url + "$2\n":  "line 3",
	} {
		_, err := ReadList(strings.NewReader(expandIDs(text)))
		require.ErrorContains(t, err, expected, "%q", text)
	}
}

func TestReadListTakesOnlyTheNamedColumn(t *testing.T) {
	for separator := range strings.SplitSeq(separators, "") {
		text := "id,duplicate_of\n$1,http://host/v1/objects/$2\n$2,\n"
		requireEntries(t, expandIDs(strings.ReplaceAll(text, ",", separator)), "", "")
	}
	requireEntries(t, expandIDs("path,id\na,$1\n\"#1 fan.jpg\",$2\n"), "a", "#1 fan.jpg")
	requireEntries(t, expandIDs("#,id,url\n1,$1,/v1/objects/$1\n2,$2,\n"), "", "")
}

func TestReadListNeverTakesAnObjectsAddressForATitle(t *testing.T) {
	for _, row := range []string{
		"s3://clips/42/original.mp4", "S3://clips/a b.mp4", `"s3://clips/a,b"`, "s3://clips/a,id", "17;s3://clips/42", "s3://clips/v1/objects/$2",
		"http://gateway:9000/clips/42.mp4", "see https://cdn.example/42", "cdn.example/clips/42.mp4", "/clips/a b.mp4", "clips/42.mp4", "clips/42/summer trip.mp4", "clips/2024 trip/a.jpg",
	} {
		for text, expected := range map[string]string{"Notice\n" + row + "\n$1\n": "line 2: ", "\n$1\n" + row + "\n": "line 3: "} {
			_, err := ReadList(strings.NewReader(expandIDs(text)))
			require.ErrorContains(t, err, expected, "%q", text)
			require.ErrorContains(t, err, "s3://BUCKET/KEY", "%q", text)
		}
	}
	requireEntries(t, expandIDs("Photos/videos to delete\n10/01/2027\n# https://tickets.example/17\n$1\n$2\n"), "", "")
	requireEntries(t, expandIDs("id,width/height\n$1,1\n$2,2\n"), "", "")
	requireEntries(t, expandIDs("s3://old/a,$1\ns3://old/b,$2\n"), "s3://old/a", "s3://old/b")
}
