package security

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const secret = "0123456789abcdef"

func TestAccessFileAsPeopleSaveIt(t *testing.T) {
	plain := "# Ours\npeer first" + secret + "\npeer second" + secret + "\n\nConsumer\t" + secret + "==  orders eu-* # The cache\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	if err != nil {
		t.Fatal(err)
	}
	for form, text := range map[string]string{
		"plain": plain, "BOM": "\ufeff" + plain, "UTF-16": utf16, "no last newline": strings.TrimSpace(plain),
		"CRLF": strings.ReplaceAll(plain, "\n", "\r\n"), "CR": strings.ReplaceAll(plain, "\n", "\r"),
	} {
		path := filepath.Join(t.TempDir(), "access.txt")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		guard, err := Load(Files{Access: path})
		if err != nil {
			t.Fatalf("%s: %v", form, err)
		}
		list := guard.access.get()
		grant, err := list.admit("bearer "+secret+"==", Consumer, "")
		if err != nil || list.peerToken != "first"+secret {
			t.Fatalf("%s: %v, with peer token %q", form, err, list.peerToken)
		}
		for name, want := range map[string]bool{"orders": true, "eu-west": true, "orders2": false, "order": false, "cache": false, "": false} {
			if err := grant.mayName(&fairfeedv1.AckRequest{Name: name}); (err == nil) != want {
				t.Errorf("%s: subscription %q: %v", form, name, err)
			}
		}
	}
}

func TestAccessFileErrorsNameTheLineButNoToken(t *testing.T) {
	for line, want := range map[string]string{
		secret + " admin":               "line 2: want a role",
		"admin":                         "line 2: want a role",
		"admin short":                   "line 2: a token is",
		`admin "` + secret + `"`:        "line 2: a token is",
		"admin " + secret + "#rest":     "line 2: a token is",
		"admin " + secret + " orders":   "line 2: only a consumer",
		"consumer " + secret:            "line 2: list the",
		"consumer " + secret + " a,b":   "line 2: word 3",
		"consumer " + secret + " a *-b": "line 2: word 4",
		"admin peer" + secret:           "line 2: the same token is on line 1",
	} {
		_, err := parseAccessList([][]byte{[]byte("peer peer" + secret + "\n" + line)})
		if text := fmt.Sprint(err); !strings.Contains(text, want) || strings.Contains(text, secret) {
			t.Errorf("%q: got %v, want %s", line, err, want)
		}
	}
	if _, err := parseAccessList([][]byte{[]byte("admin " + secret)}); !strings.Contains(fmt.Sprint(err), "peer TOKEN") {
		t.Errorf("no peer: got %v", err)
	}
}

func TestLoadNamesTheMistake(t *testing.T) {
	for want, files := range map[string]Files{
		"go together":      {Cert: "cert.pem"},
		"needs --tls-cert": {CA: "ca.pem"},
		"absent.txt":       {Access: "absent.txt"},
		"PEM":              {Cert: "access.go", Key: "access.go"},
	} {
		if _, err := Load(files); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%+v: got %v, want %s", files, err, want)
		}
	}
}

func TestEveryMethodHasARule(t *testing.T) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				method := fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name())
				if strings.HasPrefix(method, "/fairfeed.") && callers[method] == 0 {
					t.Errorf("nobody may call %s: add it to callers", method)
				}
			}
		}
		return true
	})
}

func TestAFileThatLostItsPeerTokenKeepsThePreviousOne(t *testing.T) {
	const admin, peer, revoked = "admin-0123456789abcdef", "peer-0123456789abcdef", "revoked-0123456789abcdef"
	previous, err := parseAccessList([][]byte{[]byte("admin " + admin + "\npeer " + peer + "\nmonitor " + revoked)})
	if err != nil {
		t.Fatal(err)
	}
	for _, peerLine := range []string{"peer ", ""} {
		list := salvageGrants([][]byte{[]byte("admin " + admin + "\n" + peerLine)}, previous)
		if _, err := list.admit("Bearer "+list.peerToken, Peer, "a call"); err != nil {
			t.Errorf("with the line %q, a puller's own call gets %v", peerLine, err)
		}
		if _, err := list.admit("Bearer "+revoked, AnyRole, "a call"); err == nil {
			t.Errorf("with the line %q, a removed token still works", peerLine)
		}
	}
}

func TestAFileThatIsEmptiedRemovedOrUnreadableRevokes(t *testing.T) {
	const admin, peer = "admin-0123456789abcdef", "peer-0123456789abcdef"
	for name, spoil := range map[string]func(path string) error{
		"emptied":  func(path string) error { return os.WriteFile(path, nil, 0o600) },
		"garbled":  func(path string) error { return os.WriteFile(path, []byte("nobody"), 0o600) },
		"removed":  os.Remove,
		"a folder": func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
	} {
		path := filepath.Join(t.TempDir(), "access")
		write := func() error { return os.WriteFile(path, []byte("admin "+admin+"\npeer "+peer), 0o600) }
		if err := write(); err != nil {
			t.Fatal(err)
		}
		guard, err := Load(Files{Access: path})
		if err = errors.Join(err, spoil(path)); err != nil {
			t.Fatal(err)
		}
		admits := func(token string) bool {
			_, _ = guard.access.reload()
			_, err := guard.access.get().admit("Bearer "+token, AnyRole, "a call")
			return err == nil
		}
		if admits(admin) || !admits(peer) || !guard.access.stale() {
			t.Errorf("%s: admin %t, peer %t, stale %t", name, admits(admin), admits(peer), guard.access.stale())
		}
		if err := errors.Join(os.RemoveAll(path), write()); err != nil || !admits(admin) || guard.access.stale() {
			t.Errorf("%s: the file does not count once it is back: %v", name, err)
		}
	}
}
