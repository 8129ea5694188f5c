package freelist

import "testing"

func TestTrimReleasesABurstAndKeepsTheObjectsInUse(t *testing.T) {
	const usedCount = 300
	var list List[int]
	for range 5000 {
		list.Push(new(int))
	}
	for range 1000 {
		var used []*int
		for range usedCount {
			expected := list.Peek(0)
			if used = append(used, list.Pop()); expected == nil || used[len(used)-1] != expected {
				t.Fatalf("Pop number %d returned %p after Peek returned %p", len(used), used[len(used)-1], expected)
			}
		}
		for _, object := range used {
			list.Push(object)
		}
		list.Trim()
	}
	if list.Peek(usedCount+trimDivisor) != nil {
		t.Errorf("the list holds %d objects, expected at most %d", len(list.objects), usedCount+trimDivisor)
	}
}
