package gf

import "slices"

// Matrix is a list of rows of equal length.
type Matrix [][]byte

// NewMatrix returns a matrix of zeros.
func NewMatrix(rows, columns int) Matrix {
	cells := make([]byte, rows*columns)
	m := make(Matrix, rows)
	for i := range m {
		m[i] = cells[i*columns : (i+1)*columns : (i+1)*columns]
	}
	return m
}

// Identity returns the n × n matrix that changes nothing.
func Identity(n int) Matrix {
	m := NewMatrix(n, n)
	for i := range m {
		m[i][i] = 1
	}
	return m
}

// Columns returns a copy of the given columns of m.
func (m Matrix) Columns(columns []int) Matrix {
	picked := NewMatrix(len(m), len(columns))
	for i, row := range m {
		for j, column := range columns {
			picked[i][j] = row[column]
		}
	}
	return picked
}

// Times returns m × n.
func (m Matrix) Times(n Matrix) Matrix {
	product := NewMatrix(len(m), len(n[0]))
	for i, row := range m {
		for j, weight := range row {
			AddScaled(product[i], weight, n[j])
		}
	}
	return product
}

// Inverse returns the inverse of a square matrix, or nil if it has none.
func (m Matrix) Inverse() Matrix {
	inverse, _ := SpanOf(m).Express(Identity(len(m))...)
	return inverse
}

// Support lists the columns of m that are not all zero.
func (m Matrix) Support() []int {
	if len(m) == 0 {
		return nil
	}
	support := make([]int, 0, len(m[0]))
	for j := range m[0] {
		if slices.ContainsFunc(m, func(row []byte) bool { return row[j] != 0 }) {
			support = append(support, j)
		}
	}
	return support
}

// Reduced returns the nonzero rows of m's reduced row echelon form, and the column where each has its leading 1.
// They factor m through its rank: m = m.Columns(pivots) × basis.
func (m Matrix) Reduced() (basis Matrix, pivots []int) {
	if len(m) == 0 {
		return nil, nil
	}
	width := len(m[0])
	rows := NewMatrix(len(m), padded(width))
	for i := range m {
		copy(rows[i], m[i])
	}
	for column := range width {
		rank := len(pivots)
		found := slices.IndexFunc(rows[rank:], func(row []byte) bool { return row[column] != 0 })
		if found < 0 {
			continue
		}
		rows[rank], rows[rank+found] = rows[rank+found], rows[rank]
		Scale(rows[rank], Div(1, rows[rank][column]))
		for i, row := range rows {
			if i != rank {
				AddScaled(row, row[column], rows[rank])
			}
		}
		basis, pivots = append(basis, rows[rank][:width]), append(pivots, column)
	}
	return basis, pivots
}

// padded rounds a length up to whole SIMD vectors, so that row operations have no slow tail.
func padded(n int) int { return (n + vector - 1) &^ (vector - 1) }

// Span is the space spanned by the vectors added so far. Those that made it grow are its basis, in that order.
type Span struct {
	width  int
	rows   Matrix // in echelon form; after width elements, each says how it was made from the basis
	pivots []int
}

// NewSpan returns the empty span of vectors of the given length.
func NewSpan(width int) *Span { return &Span{width: width} }

// SpanOf returns the span of the rows of m, which has at least one.
func SpanOf(m Matrix) *Span {
	s := NewSpan(len(m[0]))
	for _, row := range m {
		s.Add(row)
	}
	return s
}

// Clone returns a span that can grow without changing s.
func (s *Span) Clone() *Span { return &Span{s.width, slices.Clip(s.rows), slices.Clip(s.pivots)} }

// Rank returns the size of the basis.
func (s *Span) Rank() int { return len(s.rows) }

// Add reports whether v was outside the span, and so has joined the basis.
func (s *Span) Add(v []byte) bool {
	if s.Rank() == s.width {
		return false
	}
	row := s.reduce(v)
	pivot := Leading(row[:s.width])
	if pivot < 0 {
		return false
	}
	row[s.width+s.Rank()] = 1
	Scale(row, Div(1, row[pivot]))
	s.rows, s.pivots = append(s.rows, row), append(s.pivots, pivot)
	return true
}

// Express returns the weights with which the basis adds up to each vector, or false if one is outside the span.
func (s *Span) Express(vectors ...[]byte) (Matrix, bool) {
	weights := make(Matrix, len(vectors))
	for i, v := range vectors {
		row := s.reduce(v)
		if Leading(row[:s.width]) >= 0 {
			return nil, false
		}
		weights[i] = row[s.width : s.width+s.Rank()]
	}
	return weights, true
}

func (s *Span) reduce(v []byte) []byte {
	row := make([]byte, padded(2*s.width))
	copy(row, v)
	for i, pivot := range s.pivots {
		AddScaled(row, row[pivot], s.rows[i])
	}
	return row
}
