package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

// page is text for people. Adjacent rows line up in columns.
type page struct{ out *tabwriter.Writer }

func (p page) row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			fmt.Fprint(p.out, "\t")
		}
		fmt.Fprint(p.out, notation.Message(fmt.Sprint(cell)))
	}
	fmt.Fprintln(p.out)
}

func (p page) linef(format string, args ...any) { p.row(fmt.Sprintf(format, args...)) }

// show prints an answer: reply itself with --json, and otherwise what write makes of it.
func (in *invocation) show(reply proto.Message, write func(page)) error {
	if in.json {
		text, err := marshalJSON(reply)
		if err == nil {
			_, err = in.cmd.OutOrStdout().Write(text)
		}
		return err
	}
	// The table writer emits each cell on its own, so gather them into one write.
	var text bytes.Buffer
	p := page{tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	write(p)
	if err := p.out.Flush(); err != nil {
		return err
	}
	_, err := text.WriteTo(in.cmd.OutOrStdout())
	return err
}

// marshalJSON indents by itself because protojson varies its spacing on purpose.
func marshalJSON(message proto.Message) ([]byte, error) {
	compact, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err = json.Indent(&text, compact, "", "  ")
	return append(text.Bytes(), '\n'), err
}

func isEmptyFile(out io.Writer) bool {
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular() && info.Size() == 0
}
