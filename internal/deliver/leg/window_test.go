package leg

import (
	"testing"
	"testing/synctest"
	"time"
)

// A reader takes messages at its own rate, one after another, and each trip takes 20 ms.
func TestAWindowHoldsLittleForASlowReaderAndDoesNotSlowAFastOne(t *testing.T) {
	for _, bytesPerSecond := range []float64{100e3, 5e6, 500e6} {
		synctest.Test(t, func(t *testing.T) {
			const trip, length = 20 * time.Millisecond, 20 * time.Second
			w, began := newWindow(), time.Now()
			var readerFree time.Time
			var sent float64
			var queued time.Duration
			for time.Since(began) < length {
				bytes := min(w.messageBytes(), maxMessageBytes)
				if !w.hasRoom() {
					<-w.taken
					continue
				}
				w.add(bytes)
				queued = max(time.Until(readerFree), trip)
				readerFree = time.Now().Add(queued + time.Duration(float64(bytes)/bytesPerSecond*float64(time.Second)))
				time.AfterFunc(time.Until(readerFree)+trip, w.take)
				sent += float64(bytes)
			}
			if rate := sent / length.Seconds(); queued > 4*windowDelay || rate < 0.9*bytesPerSecond {
				t.Errorf("a reader of %.0f bytes a second got %.0f, and a change would wait %v", bytesPerSecond, rate, queued)
			}
			time.Sleep(time.Minute)
		})
	}
}
