package logging

import (
	"context"
	"log/slog"
	"slices"

	pingcaplog "github.com/pingcap/log"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"go.uber.org/zap/zapgrpc"
	"google.golang.org/grpc/grpclog"
)

// CaptureLibraries sends the warnings and errors of the PD, TiKV, etcd and gRPC
// clients to logger. It sets their globals, so call it before using any of them.
func CaptureLibraries(logger *slog.Logger) {
	level := zap.NewAtomicLevelAt(zapcore.WarnLevel)
	core := slogCore{LevelEnabler: level, logger: logger.With("from", "library")}
	bridge := zap.New(core)
	zap.ReplaceGlobals(bridge)
	pingcaplog.ReplaceGlobals(bridge, &pingcaplog.ZapProperties{Core: core, Level: level})
	grpclog.SetLoggerV2(zapgrpc.NewLogger(bridge))
}

// slogCore writes zap's entries as warnings: the puller retries what a library calls an error.
type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
	fields []zapcore.Field
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	c.fields = slices.Concat(c.fields, fields)
	return c
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	var attrs []slog.Attr
	for _, field := range slices.Concat(c.fields, fields) {
		if attr, ok := plainAttr(field); ok {
			attrs = append(attrs, attr)
		}
	}
	level := slog.LevelWarn
	if entry.Level > zapcore.ErrorLevel {
		level = slog.LevelError
	}
	c.logger.LogAttrs(context.Background(), level, entry.Message, attrs...)
	return nil
}

func (slogCore) Sync() error { return nil }

// plainAttr leaves out bytes and whole messages, which could hold a row's value.
func plainAttr(field zapcore.Field) (slog.Attr, bool) {
	switch field.Type {
	case zapcore.ErrorType:
		return slog.String(field.Key, field.Interface.(error).Error()), true
	case zapcore.BinaryType, zapcore.ByteStringType, zapcore.StringerType, zapcore.ReflectType,
		zapcore.ObjectMarshalerType, zapcore.InlineMarshalerType, zapcore.ArrayMarshalerType, zapcore.SkipType:
		return slog.Attr{}, false
	}
	encoder := zapcore.NewMapObjectEncoder()
	field.AddTo(encoder)
	return slog.Any(field.Key, encoder.Fields[field.Key]), true
}
